# Warnings and infos differed from Prometheus'

**Found by** the crossing tests and the model that listed the known bugs (K9), and by the model that tested answers (warnings-differ).

**How it showed.** Values were right, and annotations were missing, doubled or misplaced:

- `sort` drew no warning in a range of one step that ends after its start, nor in a subquery of a sliced range.
- `quantile` warned of its parameter once for each slice or stretch.
- Of two equal annotations, either's position was given.
- The info on monotonicity had another count, and under `@` other times (crossing seed 777090).
- A subquery in a leaf lacked what it raises between its windows.
- Under `histogram_count` and its kin, the warning about conflicting resets was missing, and an info on custom buckets was extra.

**Cause.** The engine's annotations depend on the order in which it meets a query's parts, and some on all steps together. We merged them by text, from leaves, slices,
stretches and cached steps that were evaluated apart.

**Fix.** A split lists its nodes in the engine's order, and package `notes` keeps annotations by node. At the end it merges them as one evaluation of the whole range does. That includes the
count on monotonicity, which the engine doubles at every step. The cache compares notes with their positions, and stretches are given up unless their notes add up.
A subquery with gaps gets a second leaf, a `group` of its operand at all its steps, whose notes refute the split. A sum of counter histograms under `histogram_count` goes to
the engine as raw samples, with the reset hints that Prometheus' chunks have.

In a group with several faults at one step, the engine's notes depend on the order of the series, which in a server is that of their creation. Ours could depend on the order of replies.
Each fault is reported, so an answer has every note that all orders give, and only notes that some order gives. A sum carries a metric name for its warning, which was empty for a selector of several metrics.
Taking the notes of one order, with the floats first, failed 3 of 600 crossing seeds: over a range no one order has the floats first at every step.

**Test.** `TestAnnotationsAreThoseOfOneEvaluation` and `TestAGroupWithSeveralFaultsAlwaysHasTheSameWarnings`. The crossing tests, the column tests and Prometheus' suite have lost their excuses for these cases. A sketch must keep its bound, not twice that.
An unstable query has all its paths judged, and an annotation is excused only if the engine itself gives it in some orders and not in others.

New seeds of the crossing of gateways found two more. A summary of `clamp(rate(g[1m]), 9, 0)` lost the info about the name along with the values: `TestASummaryDoubtsANameWhoseValuesAreAllDropped`.
A small gateway passed a result without the warning below to larger ones, so such a result is not cached: `TestAResultThatMayLackAWarningIsNotCached`.

A sum whose raw samples do not fit on the gateway has [its own entry](large-sum-lacks-reset-warning.md).

Seeds 777396, 777303, 777090 and 777078 pass both crossing tests. So did the 1,000 from 5200000 on: of 1,737,958 answers, 6,824 were excused as unstable in Prometheus itself and 904 judged in stages.

**Attempts and guesses.** Clearing all reset hints failed two cases of Prometheus' suite, which rely on a chunk's hint for a window's first sample. Giving up stretches whenever their notes differ
sent an ordinary query to raw samples. Seeds 777396, 777303 and 777078 no longer failed before the fix, so cases of their kinds were written out.

**Cost.** `histogram_count(sum(h))` and its like, with no `rate`, read raw samples and are not cached. A subquery whose step exceeds its range is evaluated in the gaps too. None of this was timed.

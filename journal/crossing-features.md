# Crossing features

## The problem

In twenty minutes, three wrong answers were found by accident. Each lay where two features met: shared rounds and
selectors without a name, instant summaries and subqueries, `bottomk` and members that keep no labels. Each feature had a
differential test, but with its own few expressions and its own kind of data. The one test through the whole read path
used floats only, eight pods, a third of the functions, no shared rounds and no checkpoint.

## The test

`TestFeaturesCrossed` in `read/engine` draws all of these from one seed, and compares with Prometheus' engine.

| axis | what varies |
|---|---|
| expression | every stable function, taken from the parser's table; joins, subqueries, `offset`, `@`, nameless and regex selectors, varying parameters |
| data | resets, NaN and infinities, stale markers, native and custom histograms, mixed types, `__type__`, missing `job` or `instance` |
| arrival | jitter, lag, clocks that are ahead, single late samples, backlogs, resends |
| store | checkpoints, compaction, retirement and return, new epochs, reopening, a rising floor; also while queries run |
| plan | the leaf itself, a finer or lifted one, siblings that share upkeep, a finer grid, fixed and lagging windows, half pushes, warm-up under way |
| path | `exact=true`, uncached, cached, and shared rounds; then JSON and gzip |
| scale | few, dense (early folding, outlooks), long (column windows), wide (parallel merges), a day (sketched panes) |

`go test ./internal/read/engine -run Crossed` runs 24 seeds, which took 9 s on two cores of a shared machine. It mostly waits
for fsync, and an earlier form took 156 s while others saturated the disk. Add `-crossings N -first-seed S -parallel 24` for more.
A seed fixes the data and the queries. It does not fix the order of background work, so a failure may not repeat.

## What it found

About 6,000 seeds were run while the generator grew, at about 650 answers each.

| fault | where features met |
|---|---|
| A summary lacked steps for good. | An ended series came back with its newest sample first. Repair folded the backlog only as far as the old last sample reached, and the gap before the newest sample then passed for proof that nothing lay between. |
| `timestamp(x offset D @ T)` had other values than Prometheus. | The engine selects by the offset and then ignores it. An oracle that gave it every sample had agreed with us. |
| An error was missing. | Series that differ only in `__type__` collided inside a subquery that the shards evaluate. |
| An error was invented. | `histogram_quantile` was left to the shards, met floats, and collided before the split could be taken back. |
| The warning about `sort` was wrong twice. | It came in a constant expression, and not in a range cut into single steps. |
| Three annotations had the wrong position. | An aggregation and a window in one leaf could each have raised them. |

The first is the serious one. It showed twice in about 2,000 seeds, because it needs repair to run between two upkeeps. Its seed did
not fail again in four tries, so the cause came from reading, and a test that orders the steps by hand confirmed it.

## Wrong guesses

- I expected the faults in the newest code: parallel merges, column windows, shared rounds. None showed there. The lost steps
  came from code that was older than all of them.
- The first oracle ignored the range that the engine asks for. That gave one false alarm, and hid the fault in `timestamp`.
- The first rule for excusing a difference let an annotation that came and went excuse a wrong value too.

## Answers that cannot be judged

Ties in `topk`, and `==` or `count_values` over a sum, have no one right answer. Leaving such forms out would leave out most
crossings. So on a difference the test asks Prometheus again, with the series shuffled and their last bits nudged, and excuses
the difference only if Prometheus disagrees with itself. That excused 546 of 420,706 answers in 600 seeds. The test fails above 2%.

Seed 174 raised an alarm that neither change brought out. It takes `count_values` of `predict_linear(g[5m], T - time())` at two
steps whose windows hold the same eight samples, so both predict one point of one line. We gave 37.70564217857144 twice, and
Prometheus that and 37.70564217857153, which made two labels. Such an answer is now judged in stages, before any excuse is tried:
each leaf must be Prometheus' to 1e-12, and Prometheus' engine must make its answer from its leaves, and ours from ours. In 400
seeds that settled 456 of 427,705 answers, and 454 more were excused. Both count towards the 2%.

A tie can still raise a false alarm. Where Prometheus takes the order of two series from a Go map, 24 tries can all give the same.

A real difference
remains too: when a leaf and the expression above it raise the same warning, ours may give the position of the other one.

## Does it reach the fast paths?

The test asserts on the gateways' counters of paths, cache uses, evaluators and shared reads. Coverage over 420 seeds showed the
rest, such as early folding, outlooks, windows, both kinds of wide merge and sketched panes. It did not reach the sketches of
large aggregations (`quantile`, distinct counts), eviction, the storm gate or failover, which have their own tests.

Faults put in on purpose, and how many of the 24 default seeds failed:

| fault | random panels and one fixed | with up to three fixed panels a scale |
|---|---|---|
| stats of raw samples answer a subquery | 0 | 11 |
| a ranking's members keep no labels | 7 | 7 |
| a shared round asks too few shards | 4 | 7 |
| an early fold is never taken back | 2 | 5 |
| an outlook survives a rewrite | 2 | 4 |
| the cache ignores a negative offset | 0 | 4 |
| the lost steps above | 0 | 0 |

So a new fast path should bring a line in `rarePanels`. Chance alone needs hundreds of seeds.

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

## A second hunt, after slices, shard joins and shared entries

Slices, joins on the shards, leaves of samples, the exchange of entries and the brake were written side by side in one hour.
`TestFeaturesCrossed` had gained the first three, and 200 fresh seeds passed. But its gateways did not know of each other, none
was short of memory or braked, and no query met a write or was given up.

`TestGatewaysCrossed` plays the same histories on six gateways that share entries. One slices at a random width, one has little
memory, one has an old plan and a clock four minutes slow, one is braked and three minutes fast, and any may restart. Between
judged rounds, queries run while samples arrive and leases lapse, and some are cancelled. Their answers cannot be judged, but what
they leave in the caches is. Added panels put joins and raw samples in subqueries and beside an `@`. A gateway must end with
no memory or turn held.

| fault | where features met | found by |
|---|---|---|
| Points were missing. | In a sliced query with an `@`, a subquery whose first slice needed all of its steps passed for pinned. A later slice that needed fewer got none. | reading |
| The answer was empty. | Beyond 35 days a leaf of samples has no grid and is not read. A slice of it had one, so its empty result counted as held. | reading |
| A join could take gigabytes. | Each class had a point at every step, made before anything was charged. With short-lived pods that is far more than their info. | reading |
| Waiting queries held memory that was not charged. | Between turns each kept its first slice's raw samples and its pinned leaves: 10.6 and 8.3 MB in the test, and 256 may wait. | reading |
| A refresh lacked a warning or an error. | A subquery also runs between its windows, and a tail skipped the gap before it. | known from slices |
| A sliced range did too. | A subquery inside one like `[1m:5m]` runs between that one's steps, and no slice had two of them. | seed 1212 |
| An annotation had the position of the wrong leaf. | The last slice that raised it won. | seed 1027 |

Each has a fixed case. The two wrong values came from asking where a slice's grid and the whole range's can disagree. The
second needs a range that no scale has.

Two differences remain, and `docs/promql.md` lists them. The test does not excuse them, so a fresh seed can fail on one. Each did
once in about 700 seeds.

- A subquery inside a leaf is evaluated only in its windows, so a warning from between them is missing (seed 3067). Matching it
  would mean evaluating steps that no value depends on, in every summary.
- Under `histogram_count` and its like, Prometheus drops the buckets before `rate` sees them. For a gauge histogram it then misses
  a fall that only they show (seed 3204). In a case of three samples its `histogram_count(increase(h[2m]))` was 6, while the count
  of its `increase(h[2m])` was 10.5. We give 10.5 for both.

The seeds named here were drawn before the test gained young summaries and the brake, so they now play other histories.

### Looked at and found sound

- By test: entries across gateways with other plans, clocks and restarts, with histograms, NaN and sketched windows in them; entries
  of loads that were given up or met writes; joins under slices, subqueries and offsets. A node seldom spills a join's groups at
  these scales, so 72 seeds of each test were also run with the threshold at one byte.
- By reading only: the doors' and turns' release on every path; the change marks, where only the count changed; the sketch's new
  `addAll`; the pair's stored wait, which never decides who wins; the wait of a stopping node.
- Not reached by either test: a sketched distinct count, a home that is late, and `info()`.

One suspicion is unproved. If a gateway can write a pair's ledger but not read it for over a second, it may store a wait with no
replica's mark, and `changes(tidemark_pair_writer[1h])` would count takeovers that did not happen. No sample depends on it.

My wrong guess was that the new test crossed the brake. Its first form ran 600 seeds with the brake never on, which only coverage
showed. It now counts the braked rounds.

# Wide classes, the info side of a join, and look-ups

Figures are from three nodes on four cores of an AMD EPYC with a load average of 55 to 90, with `--workload estate --scale 1 --slice pods --seed 5150`. Each is a median of 21 exact queries.
The builds differ by one line each, and took turns three times. The machine grew quieter meanwhile.

## A class like `[^-]`

One panel in six filters by `NAME-[^-]+`. The slowest of them spent 6 ms in parsing, and each node compiled the expression again. [We had guessed](selecting.md#long-expressions) that this was compiling, and had left it since Prometheus' parser has no hook.

| option | verdict |
|---|---|
| keep compiled expressions for longer | It does nothing for a first load or an ad hoc query, and the collector visits them |
| rewrite every wide class, so that printing it stops at the first letter | Compiling falls from 2 to 6 ms to 0.03. But a match takes 1.1 to 2.4 times as long, which is 50 ms for 100,000 pods |
| **rewrite it only behind a literal prefix** | Few values reach the expression then |

The parser gets plain words of the same length, and the matchers are put into its tree afterwards. Their text stays as the user wrote it, so keys, messages and limits do not change.

| a new `pod=~"NAME-[^-]+-[^-]+"`, ms | |
|---|---|
| before | 25.0, 16.5, 14.5 |
| after | 5.7, 3.4, 2.9 |

## The large join

It is 7% of ad hoc queries, so it sets their p99. It no longer runs twice: 21 queries read 42 leaves in every run.

| | ms | CPU ms of all members | replies, MB |
|---|---|---|---|
| before | 230, 156, 127 | 526, 476, 423 | 9.9 |
| the info side as `sum by (KEYS) ((info != bool 1) + 1)` | 164, 115, 95 | 476, 360, 294 | 2.4 |
| and no sorting of the leaves under a final `topk` | 117, 93, 55 | 350, 272, 168 | 2.4 |

**Wrong guess.** We expected the labels to be nearly all of it. Sorting cost as much, since every later step then met the groups out of their order in memory.

On nine machines the join's median went from 124 to 74 and 82 ms, and the ad hoc p99 was 126 on the quieter sender. The new leaf has a summary of its own for each set of keys.
All summaries took 2.8 GB there, as before, so [summaries of instants](shared-summaries.md#summaries-of-instants) are no smaller. That is 3% of the cluster's memory and of their budget.

## Look-ups stay as they were

On one node with half a million series, label names, metric names and the values of `pod` take 6 to 10 ms, and about 9 ms of CPU. The store's listing is half of that, and nearly all cache misses on 1,024 small indexes.
Opening and attesting the shards is a fifth, and runs on one core. So a cache for the whole node would still take about 3 ms (estimate), and each new series would spoil it.
Prometheus' 0.5 ms needs one attestation and one index for a node. We did not build those: on nine machines a dashboard's variable takes 12 ms, as a panel does.

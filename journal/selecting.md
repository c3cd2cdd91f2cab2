# A read costs what it selects

With [all the estate's pods](the-estate-workload.md), finding series took over half of the nodes' time, and most ad hoc queries got 503. This entry is about the store's indexes, the catalogs and joins.

Figures are from four cores of an AMD EPYC with a load average of 60 to 100, and are single runs unless said. "Before" is "docs: list a move that was cancelled just after a node's recovery".
"After" also has that day's changes to summaries, writes and the layout of series, so only the rows of single queries show this work alone.

| `--scale 1 --slice pods --queries 30000 --seed 9127`, three nodes | before | after |
|---|---|---|
| failed: panels; ad hoc | 66 of 1,146; 36 of 157 | none |
| ad hoc p50; p99, ms | 2,462; failed | 11; 314 |
| cores | 3.6, which was all | 1.7 |

| one exact query of cAdvisor's CPU, 102,000 pods: median ms; the nodes' CPU ms | before | after |
|---|---|---|
| `pod=~".*NAME.*"` | 334; 1,120 | 14; 15 |
| `pod=~"NAME-.*"` | 300; 980 | 3.6; 1.2 |
| "All" of 10,000 pods | 400, too long | 83; 74 |
| 300 choices like `NAME-[^-]+-[^-]+` | 422 | 42; 75 |

**The ad hoc p99 is now the large join,** at 180 to 240 ms for 63,000 series. The target was 150.

## Patterns

Writes wait while an index is read, so a pattern with too many values was left to a sieve that built every series' labels.

| design | |
|---|---|
| raise the limit | A trial went from 1,200 ms to 5.3, but a million pods would hold the lock for 30 ms or, with a worse pattern, for seconds (estimates). |
| select without the pattern, and sift the hits by code with no lock | It needs no second attempt. But it copies every row of the metric, and limbo must build its handles under the lock before it knows which match. Not built. |
| remember each pattern's verdicts in the column | It helps only repeats, which get summaries. Not built. |
| **give up the attempt, match the values with no lock, and try again** | A column's values only grow, so a copy of two slices is a snapshot. The second attempt matches only the values that are new. Live series, limbo and look-ups share it. |

The sort for prefixes is left to the same step, and takes 4 bytes a value. Prefixes come from our own walk of the expression, since Prometheus knows only one, and lists no more than 256 values of `(a|b|…)`.

A pattern with no prefix and no narrower matcher still meets each value of its label once, at 20 to 150 ns here. That is not in proportion to what it selects. An index of trigrams would be, for several times the column's memory.

| a million pods on one shard | first | later |
|---|---|---|
| an equality | 1,100 ms, for the rows and the column | 2 to 44 µs |
| a prefix | 400 ms, for the sort | 9 to 16 µs |
| a pattern in one namespace | 250 ms, for that column | 24 to 34 µs |
| `.*c77-.*` | 27 ms | 18 to 23 ms |
| `{pod="p"}` | 800 ms | 4 to 19 µs |

**Rows, columns and lists of strips are still built under the lock,** so such a first query holds up its shard's writes for that long. That is the next thing to move.

**Wrong guess.** We took equalities for free. The next profile had 40% of selecting in counting the rows of a wide one, such as `container="app"`, beside a narrow one. Terms now go
in the order of a guess that costs one probe, and each counts only as far as the best so far. Our first test of work missed it, because it did not count that step.

## Long expressions

Prometheus prints an expression before it compiles it, and printing `[^-]` looks at each of 125,000 runes: 2 to 3 ms a class, on the gateway and on each node. So 300 choices with two classes each were refused.
[An earlier attempt](bugs/limits-refuse-what-prometheus-answers.md) rewrote the class. That makes matching slower, and nodes of 0.5.0 would still count the classes.
We factor equal ends in the query's text before it is parsed, and pad it, so that positions hold. The nodes get an ordinary short expression. Choices whose classes come first are still refused.

One `NAME-[^-]+-[^-]+` still takes 19 ms where its prefix alone takes 4.4. Most of that should be the four compilations, which we did not profile.

## Selectors with no name

Their index was a metric's index over the whole shard, with a copy of each value's text. Every sweep and retirement dropped it.

| design | |
|---|---|
| keep that index | 425 MB at 24 million series, for good. |
| each metric's own index | A node of the estate would have 240,000 of them, at about 400 bytes each before any row (estimate). |
| two bytes of hash for each series, scanned | About 5 ms a node and query, which grows with the fleet (estimate). |
| strips' numbers by the hash of a value | 4 bytes a strip. Numbers are used again, so dead entries cannot be told from live ones, and the list needs rebuilding. Written, and changed before it ran under load. |
| **strips' ids by the hash of a value** | 8 bytes a strip and 12 a value. A sweep purges it. The few strips that it names get an index for that one read. |

After the look-ups below, indexes held 58 MB before and 19 MB after, at 2 million series. Limbo's indexes now grow, where each retirement dropped them.

| one node; median of 11, ms, at 0.2 and 2 million series | before | after | Prometheus | VictoriaMetrics |
|---|---|---|---|---|
| label names | 10, 7.7 | 7.6, 7.8 | 0.5, 0.4 | 0.5, 4.4 |
| metric names | 9.7, 12 | 7.8, 13 | 0.8, 1.9 | 2.3, 12 |
| values of `pod` | 12, 19 | 8.8, 19 | 0.6, 2.8 | 2.2, 12 |
| those of one metric | 2.6, 3.4 | 1.1, 3.8 | 1.6, 21 | 1.2, 3.7 |
| metric names of a job | 9.8, 7.9 | 9.7, 9.0 | 4.0, 85 | 7.4, 32 |
| `count by (__name__) ({pod="p"})` | 11, 10 | 12, 11 | 3.6, 4.8 | 8.4, 7.2 |
| a pattern on names, and a pod | 12, 14 | 13, 12 | 1.1, 2.4 | 1.1, 2.5 |

Each system chose its own pod and job at the larger size. In another run of "after", a larger job's names took 14 ms.

**Warm look-ups did not get faster, and we had expected that they would.** What they cost is the 1,024 shards, at any size: about 7 µs each. A profile of label names is flat: 14% in taking each shard's
lock several times, 8% in reading the clock of leases, 15% in the index, and the rest in admitting and attesting. Only an index for the whole node, with one attestation, would reach Prometheus.
On nine nodes each has a ninth of the shards. The first look-up of a label takes 70 to 130 ms at 2 million series, about as before, but no longer recurs every five minutes.

## Catalogs

Pages are in the order of metric and time. Ordering them by job would put one job's series together, but 0.5.0 relies on the order of time to stop early, and all of cAdvisor has one job.
So the label index lists each value's pages, under label names that 0.5.0 never asks for. Its code read such a file, and this build read one of its.

| `BenchmarkOneJobsRetiredSeries`, 468 series, three runs each, µs | alone | among 100 jobs | among 1,000 |
|---|---|---|---|
| before | 6.8 to 7.7 | 273 to 328 | 4,460 to 5,410 |
| after | 7.0 to 7.9 | 117 to 141 | 109 to 153 |

That catalog grew by 4.4%, and one with a short series for each pod by 19%. The cost no longer follows the fleet, but it is a page for each pod, and so 16 times that of a job alone. Older files gain nothing until they are merged.

## Joins

The large joins that ran twice were [a wrong answer in disguise](bugs/rests-overwrite-groups.md).

With that mended, a join on the shards was still the slower way where each pod has a class of its own, as under `by (namespace, node)`. Twenty queries each, of 42,000 series and 21,000 infos:

| | median ms | CPU ms | replies, MB |
|---|---|---|---|
| on the shards | 227 | 640 | 8.3 |
| **on the gateway** | 140 | 400 | 9.9 |
| on the shards, with the info as `sum by (KEYS) ((info != bool 1) + 1)` | 163 | 440 | 0.8 |
| on the gateway, with that | 126 | 330 | 2.4 |

The first row came first and may include some warm-up: the build that keeps the join on the gateway later took 178 and 241 ms in such a first batch. A gateway now remembers how many classes a shape had.
The last row is the next step. That sum is 1 only if a key has one series with the value 1, so it keeps the errors. We wrote it by hand in the query and did not build it, because it changes which summaries joins share.
Of what is left, sorting the leaves for `topk`'s ties is 18% of the gateway's part, and building whole label sets 23% of the nodes'.

**A small side narrows the large one** by plain matchers, so it needs no new message. `load * on (node) … info{pod="p"}` reads one series of `load`, among 1,500 or 15,000. Copying equalities from one side to the other
would not have helped there, and the keys cover that case. A cached result would be wrong once a new key appears, so a narrowed query is not cached, and is chosen only if all its steps cost less than a refresh.
The first query of a shape reads everything, to learn the sizes. Only [a side that can raise no warning](bugs/narrowed-join-lacks-notes.md) is narrowed.

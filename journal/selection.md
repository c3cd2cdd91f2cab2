# Selecting by strip

All timings are from a shared 32-core machine at a load of 45 to 240. Equal runs differed by up to a factor of three, so trust the ratios.

## The problem

Selecting was 10% of the nodes' CPU at ten times the queries. A live series cost 60 to 110 ns: a row in each column, a visit to its state, a handle, and often its labels.
[Tiles](lanes.md) were about to read its step in 50. The first query of a metric also sorted all its series, at 400 ns each or more.

At a tenth of full load, labels and their index were about 215 MB of a node's 686 MB of live heap, or 180 bytes a series.

## Labels: a base and a variant

| option | verdict |
|---|---|
| a strip's shared labels, and each lane's own | What is shared is known only after the last lane has come, so each birth would rewrite its siblings. Not built. |
| the first lane's labels as a base, and any difference from it | Removals make label names a matter of each lane. Not built. |
| **a base, and a variant that only replaces values** | Nothing is rewritten, and variants such as `le="0.5"` repeat across sources. A sibling with other names gets a base of its own, and the index a second row. |
| one pool of pairs for all shards of a node | At most 15 bytes a series on three nodes and nothing on 400, for a lock and reference counts. Not built. |

The index has a row for each strip and base, and interns each row's list of variants as a pattern. It asks the head which lanes are left instead of being renumbered at each sweep.

I expected more from the pool. With the old layout, in which a source's series of a metric lay on three shards, `BenchmarkNode` went from 520 bytes a series to only 506, and it builds no index.
With whole sources, at full load, pool, identities and index are about 60 bytes a series. The layout has a share in that, which I did not separate.

**Labels were never the way to 40 GB.** At full load a node's 17 GB are 6.0 of live heap, 5.8 of room for garbage and 5.2 of mapped files. Labels and index are 0.8.

## Selection

`BenchmarkSelection`, cold caches, three runs of each build side by side: the median, and the range. The old build is 5c8852dd.

| ns a series | before | handles | strips | first use, before | after |
|---|---|---|---|---|---|
| buckets by job and le | 97 (91-102) | 54 | **6.5** (4.8-9.0) | 650 | 43 |
| the same over an hour, with retired series | 118 (90-178) | 71 | **13.5** (13-19) | 605 | 59 |
| `code=~"5.."` | 104 (92-125) | 77 | **11** (9-12) | 1,270 | 150 |
| one source of 117,000 series | 58 (50-82) | 51 | **4.2** (3.4-5.5) | 1,293 | 94 |
| two series a source | 68 (66-175) | 80 | **24** (24-28) | 279 | 146 |
| one series a source | 140 (138-183) | 323 | **54** (51-91) | 400 | 257 |
| all labels of every series | 648 (385-724) | 1,038 | 498 (259-501) | 801 | 458 |

The strips column leaves out the labels that a scan builds for the first series of a class.

| µs a shard | before | after | first use, before | after |
|---|---|---|---|---|
| one pod | 21 | 18 | 20,600 | 7,200 |
| one pod, over an hour | 303 | 30 | 23,200 | 6,400 |
| a job's pods by a regular expression | 141 | 49 | 36,400 | 7,800 |
| one instance of `up`, by a regular expression | 31 to 38 | 30 to 81 | 385 to 451 | 461 to 618 |
| one series of 117,000 | 6 to 10 | 10 to 11 | 3,100 to 4,700 | 4,800 |

The last two rows lose a little: a strip of one series pays for a row and gains nothing. Sorting rows only for a wide selection (976019ad) was meant to close that, and the noise hides whether it helps.

**The index alone gained little.** With handles it went from 90 ns to 61, since a handle needs the series' key, which is a cache miss. The gain is in `Pick`, which touches no series and takes no lock.
A fifth of the rest was the set of keys that keeps a series which has come back from being listed twice. It took every live key whenever a catalog overlapped the range. It now takes those of a source
only when a catalog's row has that source. A flag on series that had lived before would be cheaper still, but imports and deletions make it hard to keep true, and a mistake would count a series twice.

My first form of that kept those keys to the end, and failed the test of a selection's memory (05263499, mended in a8fffa64).

At full load, selecting and building labels are now 1.5% of the nodes' CPU. `Born` needed no work: summaries no longer call it.

Catalogs also note each retired series' lane, since a strip that does not line up with its file costs three times as much to read. I did not time that by itself.

## Look-ups over retired series

A list of names read every page of every catalog in range, and the labels of every series that had retired since the last checkpoint.

| option | verdict |
|---|---|
| a cache of each file's values on the heap | The first use is as slow as before, and a year of pods has no bound. Not built. |
| **a label index in each file** | It has each value once, with the union of its series' lives, so any range stays exact. A digest lets a look-up skip files whose names it has. |
| a union of all shards' values on the node | It would win for pods, but every checkpoint and every sliding range changes it. Not built. |

**My first measurement showed no gain at all.** The profile had four fifths of the time in limbo, which I had taken to be small. It now has an index too (b24fdd69).

`--scale 0.001 --past 720h --past-every 20m`, three nodes and all else on four cores, in ms: the range of three medians of 15 requests.

| over 30 days | before | after | Prometheus |
|---|---|---|---|
| label names | 71 to 78 | 9.6 to 10.7 | 2.4 to 2.8 |
| 1,274 metric names | 63 to 65 | 14 to 15 | 8.6 to 9.2 |
| 4,824 pods | 107 to 120 | 60 to 191 | 5.5 to 5.9 |
| the series of a pod | 28 to 33 | 13 to 15 | 4.5 to 5.3 |

Earlier in the hour Prometheus took 0.6, 2.6 and 4.2 ms for the first three. So that target is missed. What is left of names is opening 1,024 shards. Each pod is on dozens of shards, and the set is probed for each.

The index costs about 25 bytes for a retired series. Those had 11 samples each here, and files grew by 10 to 16%. With a sample every 4 s for four hours it is about 1%.

## Patterns on names

[Hints](fewer-nodes.md#pod-hints) already had a log of what is new. The question was what it must carry for `{__name__=~"api_.*"}`.

| option | verdict |
|---|---|
| names as text | A new kind of entry and of reply, for something that is new a few times an hour. |
| news only when a shard says that the metric is new to it | The writer that was told may die before it tells the news, and the next is not told. |
| a gateway remembers the names that it has told | A metric can be deleted and retire in between, and then be in no list. |
| **a hash of the metric of every define** | A hash that the list lacks ends the list. It fits today's entries. The news shards drop repeats. It is 128 bits of SHA-256, since a collision would hide a metric. |

A list of all names must also prove that each is *present*, which no log of births can. But a life that overlaps some minutes stays so, except for a deletion or retention. So the gateway keeps the names that
were alive shortly before its list, deletions go into the news, one shard tells the floor, and only the other names' shards are asked. Answering with all listed names, as Prometheus does by block, would have been simpler and stale.

On 24 real nodes, a list of 1,705 names went from 8 frames to 3, two of them for news, and a pattern of two metrics from 1,024 shards and 8 frames to 16 and 5. After a deletion the next list lacked the name. It has not run on 400.

I planted four faults in the simulation. It first caught one, because every metric's news was soon repeated and a guess covered most shards anyway. With metrics that are defined once it catches all four.

The price: a write of new series with neither `pod` nor `instance` now waits for the news too, and so does a deletion. A cluster that gets new names all the time asks all shards, as before, and lists them every ten seconds besides.

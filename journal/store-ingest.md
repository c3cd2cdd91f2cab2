# The store's share of ingest and memory

Checkpoints and compaction were 37% of ingest's CPU on the nodes, and the store was a quarter of a node's heap, and half once summaries had shrunk.
`BenchmarkNode` writes 70 minutes to one node's 90,000 series. Old and new builds shared one core of a busy machine; three runs.

| | before | after |
|---|---|---|
| apply, ns a sample | 85, 77, 63 | 115, 97, 85 |
| checkpoint | 110, 111, 82 | 85, 89, 70 |
| compaction | 48, 46, 39 | 45, 44, 40 |
| all three | 243, 234, 184 | 246, 230, 195 |
| live heap, bytes a series | 502 | 376 |
| files, bytes a sample | 1.87 | 1.92 |

**CPU did not fall.** What checkpoints gained, applying lost.

## Applying

It waits for memory. A sample touches the two lines of its series as before, and now also the table of places and a timeline. That is the price of the reads in `siblings.md`. On 400 nodes
under full load, applying went from about 150 to 175 ns a sample.

| tried | effect |
|---|---|
| converting a value with no branch on its kind | none, so removed |
| fetching the end of the timeline's bytes ahead | none: a store does not wait |
| a second, shorter path for the usual append (c8a55a3) | none that showed |

That last one gave **wrong answers** for ten minutes. Summaries had just begun to watch ended series from the first path, and the copy did not tell them when one resumed. The unit
tests missed it, and the test of promise 6 and the independent check caught it. There is one path again.

Not built: a series of one cache line. Its open chunk would hold ten samples, which by my sums saves a write about 9 ns and doubles the hops of a read.

## Checkpoints and compaction

- Whole numbers are converted, checked and summarized in one pass, and a direct column has one candidate where the old form measured three. Packing a counter fell from 33 to 19 ns a sample.
- Times try a round interval first.
- Compaction copies blocks of 128 samples, not 192, so a sample is packed twice and not three times. Long reads pay for it, with more blocks.
- A capture gets its memory before it takes the lock, and copies no series whole. Both kinds of work give way every 250 µs. I did not measure what that does to a read's wait.

The largest single part was then the state, which spelled out and compressed every label: a sixth here, and two fifths of a checkpoint on 400 nodes.

## A longer period

`BenchmarkNode`, the three builds at once on four reserved cores, one run:

| | checkpoint, ns a sample | compaction | opening, µs a series | live heap, bytes a series |
|---|---|---|---|---|
| before, every 64 samples | 86 | 41 | 4.0 | 377 |
| the state holds the pool of labels as it is | 72 | 43 | 2.0 | 379 |
| and every 132 samples | 51 | 9 | 2.9 | 519 |

- The pool compresses as well as the spelled-out labels did. It holds those of retired series until a quarter have gone, so one that was deleted makes the shard renew it.
- Most of a checkpoint's cost is for each series, and a block of 128 samples is copied by compaction rather than packed again. The period was 2.5 to 5 minutes, differing by shard to spread the work.
  Now it is 10 for all, and each replica has its own instant in it. A node whose log fills sooner checkpoints as before.
- What a load of history had left then stayed in memory for up to 12 minutes: 26 MB a node on a cluster of 100 nodes, where 5 had been. So a shard with over 256 bytes of samples a series waits 2 minutes at most.
- It trades about 0.6 cores for 4 to 6 GB at full load. Files after 80 minutes take 2.02 bytes a sample in place of 1.92, since their blocks stay at 150 samples and have been merged once less. It also doubles what a crash replays, to about half a second. Senders that scrape less often than the benchmark gain more and pay less.

In a load of history, listing a late series at each of its samples was a tenth of a node's profile. Doing it once for a run of them took a day of 12,000 series from 39.7 to 36.6 s, in one run each.

## Labels

Labels were the largest part of a live series. A shard now keeps each pair of name and value once, and a series is a list of offsets (6b18856). I first decided against that: at full load a
node has about three series of each source, so the long values are hardly shared. But names, and the values of `job`, `namespace` and the metric, are over half the bytes, and a heap profile of a
running node put labels first. It took a series from 516 to 377 bytes, and left the collector no pointer for each.

The price is that labels must be built: once for each group of an aggregation, and for each series otherwise. It is about a tenth of an instant over buckets, which has six series to a group. Summaries that keep
a series' labels no longer share the store's.

A series with no siblings has a timeline of its own, about 100 bytes, which is why the first step raised the heap from 502 to 516.

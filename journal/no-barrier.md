# A slow shard holds up only itself

## The problem

A node took one batch at a time: it logged and applied all of its entries, and acknowledged when the slowest shard was done. Every request touches every node, so the cluster ran at the
pace of the slowest of 3,072 copies. At full size a write's p99 was 160 to 250 ms, and a first scrape left the machines half idle ([the runs](where-the-time-goes.md)).
With a billion series, one goroutine on one node grew an array while 71 nodes waited.

## The designs

| an acknowledgement waits for | | |
|---|---|---|
| the whole batch, on three copies | what we had | |
| its own shard, on three copies | the log goes on beside the workers | It is what a backup still does past its bounds, and while it catches up |
| **its own shard on the primary, and the sync on backups** | a backup's read applies what is deferred | kept |
| three syncs alone | not built | The reply needs the primary's result: new refs, conflicts, and refs of retired series, whose samples must be sent again |

Promise 6 needs only that a later read sees the sample, and every read passes `BeginRead`. So the protocol's argument is unchanged: a finished task is one that reads will see.
The simulation defers every other task, catches a reader that does not catch up, and makes deferred entries fail after they were acknowledged.

A read waits only for the entries that were deferred before it came. With a plain lock, each read of a hot shard applied those that had come while it waited, and at full size a mean of seven reads
queued on a node. That change was not measured at size.

| what the barrier had done in passing | what does it now |
|---|---|
| It slowed the writes to a backup's pace | Bounds on deferred bytes and their age |
| It bounded what a returning node is sent | A learner's bytes count as drained only once applied |
| A shard that hung stalled the batch, and the node was dropped | Only the tasks of the oldest batch count as progress. Otherwise healthy shards would hide one that hangs |
| A node that applied slowly was dropped as slow | Nothing: only syncs are compared. Primaries wait for the store and backups do not, so the two would differ fourfold under any overload |

## The race

Three nodes shared a virtual machine of 32 cores with 12 million series of the estate and its queries, on 128 shards at a spread of 2, seed 6173. The barrier was put back into the same build.
**The host withheld 750 to 2,050 s of CPU from each round,** against 1,300 to 1,500 that it gave, so these are poor figures.

| every run, in order | barrier | deferred |
|---|---|---|
| loading the series, s | cut off by our limit of 100 s for a run / 34.8 / 40.6 | 44.4 / 26.0 / 20.7 |
| write p50, ms | – / 34.5 / 33.8 | 37.0 / 34.8 / 30.6 |
| write p99, ms | – / 189 / 391 | 116 / 368 / 201 |
| the nodes' cores | – / 2.41 / 2.32 | 2.36 / 2.61 / 2.30 |

A first scrape is a quarter to a half shorter. **No gain in the p99 could be shown there.** The middle design gave no figure in any round; our script seems to have started it while the last cluster still had the port.
At full size, with many other changes, a first scrape on six nodes fell from 235 s to 105. Its limit is 27.

## Letting samples rest

A sender's twelve queues bring a strip's series in twelve requests, spread over half a second. Each fetches five or six cache lines again. A backup that is not read has no reason to hurry, so it
applies a second's floats as one entry. `TestWhatTheEstatesTicksCost` gives three copies the same real requests, in turns.

| ns a sample; seeds 771 / 772 / 773 | |
|---|---|
| as they come | 194 / 193 / 169 |
| after a rest, one by one | 140 / 120 / 123 |
| after a rest, as one entry | 129 / 110 / 113 |

At full size with no queries, a primary then took 340 ns a sample and a backup 225, churn included. **Queries take that gain away from the copies that they read.**
So did gateways' checks of readiness, which the benchmark never makes; they now count as no read.

| tried | result, in single runs |
|---|---|
| Sorting the rested floats by slot | Against entries as they come: 0.64 from 0.82 where series were loaded source by source, and 0.82 from 0.74 where queues had defined them, as Prometheus' do. It is in "store: apply a backup's deferred floats as one entry, sorted by slot", which the next commit undoes |
| Fetching 8 or 48 samples ahead in place of 16, or in blocks of 64 or 256 | 191 to 201 ns against 197, with the caches emptied between ticks. The fetching is at the memory's limit, so only fewer lines help |
| Fetching the state of 64 shards together in the protocol and the applier | Kept. Their share of `BenchmarkEstateTicks` went from 12.5% to 8.6%, and was 10.7% in a second profile |

**Wrong guess:** we took the log's slow syncs for the file system's journal, and nearly wrote every segment over zeros. Beside a file of 400 MB, a sync took 220 ms either way. Syncing that file every 4 MB made it 35.

## What stands in the way

| target | now | what the measurements blame |
|---|---|---|
| a write's p99 of 100 ms | 240 to 700 on nine machines | A request needs a sync on every node. Other guests took up to 29% of a machine, and single syncs took 2 s with little written. In a trace, a node's own steps were about 8 ms of a round of 29. In a rollout at the peak, workers also wait for cores, and [some readers](short-holds.md#what-is-left) hold a lock |
| six cores for ingest | 6.5 on six nodes, before the gateways' 3 | Applying is 41% of the nodes' share, checkpoints 13%, keys 9% and the collector 6%. A primary cannot let samples rest |
| a new series in 3 µs a copy | 2.4 to 2.6 in the store, with its first sample | The largest step, sharing labels with a sibling, is about a quarter. SHA-256, which the format fixes, has a seventh |

Nodes now log what a write of over 150 ms has waited for, since the gateways' figures cannot tell.

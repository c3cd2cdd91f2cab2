# Checking strips and tiles

The store, the exact path, selection and summaries were rebuilt around strips of 16 series within an hour. A model that wrote none
of that code read it and tried to break it, from 4ba4b3ec to 2d7d7238. **It found no wrong answer, lost sample, crash, hang or
folder that would not open.** It found one wrong check in `chaos`, and gaps in the tests. All runs shared four cores of a machine
whose load average was 35 to 195, so their timings say little.

## What is promised here

| promise | checked by |
|---|---|
| An acknowledged sample survives a crash, and floats come back bit for bit | reading every sample back, in histories, on real processes and in `chaos` |
| Both paths give Prometheus' answer, late samples included. A summary is whole or refuses | its engine over the acknowledged samples, and a real Prometheus |
| Samples may come in any order. A resend counts once, and another value at a stored time is refused | real processes |
| A retired series can be read and written again. A look-up misses no series with a sample in range | histories |
| A deleted sample is in no answer, nor is one below the floor | histories and real processes |
| Damage is never served, and is mended from a peer. An empty or old node catches up | bit flips, real processes, `chaos` |
| A backup holds all, and a folder of 0.3.0 opens whole | real processes |
| A pair shows one sample of each scrape, as before | the build from before strips, on the same writes |

## What was tried

**Histories in one process.** Targets had 1 to 24 series with 20 kinds of values: constants, decimals, noise, -0, NaN, infinities,
and counters around 2^32, 2^53 and 2^62. Four queues split their scrapes. They had holes, stale markers, resets, times of their own,
late samples, resends, native histograms, churn, and a metric name with another's hash. Between any two queues came sweeps, culls, floors,
checkpoints (also in the background), compaction, dense packing, deletions, reopening, and copies to a peer. Summaries were saved,
stopped and crashed. Summaries, scans and look-ups were compared with Prometheus' engine or the model. Operations were added as the
hour went on, so early seeds lack some. Three planted bugs failed 5, 7 and 9 of 12 seeds.

| variant | seeds |
|---|---|
| plain | about 1,400 |
| unnamed and named replicas that come and go, against the engine over what `Load` gives | 370 |
| days of data, and windows of up to three days | 90 |
| 40 to 330 targets with rollouts | 20 |
| counts that must lie between what was written before and after a read, beside the writer | 32 |
| bits flipped under a running shard, one at a time | over 25,000 flips |
| portable code; tiles without AVX-512; arm64 under qemu; `-race` | 100; 40; 9; 24 |

The harness at first demanded that a summary answer right after a deletion. It refuses until its next look at the shard, which the
contract allows, so that demand was dropped. Neither this harness nor the next is in the repository.

**Real processes,** with checkpoints every 4 to 6 s and the same kind of data. About 17,000 answers, half of them from summaries,
equalled the engine's, and all floats were read back after each fault other than a widening or a deletion.

| run | with |
|---|---|
| two plain ones | deletions, kills and clean stops of one node or all, old disks, a pause |
| a folder of 0.3.0, stopped or killed, then upgraded | dense packing, damaged files, backup and restore, kills, deletions |
| `-race`, with five minutes of retention | kills, stops, empty and old disks. Five in seven answers reached the floor, and were not compared |
| eight requests to widen | dense packing, deletions, kills, empty and old disks, backup and restore |
| a folder written on amd64, then run on arm64 under qemu | deletions, kills, stops, empty disks |
| two real Prometheus, nine queues each, 37 samples a request | restarts. 1,677 answers equalled Prometheus' own, and 1,677 about the pair equalled the earlier build's |

**Scripted bugs** of the group `wrong`: 13 of 14 were right, and the other needs the OpenTelemetry Collector, which was not installed.

**`chaos`**

| commit | run | result |
|---|---|---|
| 4ba4b3ec | 16 faults, Harborline at 0.002 | **Failed.** The wrong check below stopped it at the 15th, and kept it from reading back. 17 queries got 503 for overload while a node was paused, at a load average of about 190. The load is the likely cause, but that was not shown |
| 620dbc4e | `--shape huge`, `bare` and `federated` (with a pair), three faults each | every promise kept |
| ef16631b | all 44 faults, `--scale 0 --seed 7` | Every promise kept. **It failed on the p99 target** of `pause-node`, `kill-node` and `restart-node`: 166, 48 and 52 ms against 13 in the calm. Other tests ran on its cores. It was not run again |
| 2d7d7238 | three kills of every process, one with a torn log, and an old disk, 40 s apart so that steps are saved | every promise kept |

## What was found

- `chaos` took a shard for whole if it had three copies and one for each reader. But a hot shard's first reader is its third replica.
  It now wants exactly the replicas and the readers in sync (9a7017fd), which another model has checked.
- Of 13 planted bugs, four passed the tests that were run for them, in `store`, `scan` and `summary`. Three switched off a checksum under
  the strip reader, which no damage test of `store` noticed (those of `segment` and `tile` were not run). One read all lanes of a pair's strip from the first lane's replica. Each now fails a test (620dbc4e).

## Tests that were changed or deleted since 9b2c6e03

| test | verdict |
|---|---|
| the pair model's check of window ends | Was lost with the old reader. Restored |
| `TestEitherReplicaTakesTheFastPaths` | Had lost the assertion that ends are settled in memory. Restored |
| `TestARetiredSeriesWithOneSenderIsReadAfterAPairs`, `TestAStripReaderSeesEveryAppliedSampleOnce` | As strict on samples. Looser on speed: one kind of handle, and up to a fifth of reads, may take the slow path |
| `TestEndedSeriesIsFoldedAndMayComeBack`, "silent" | **Weaker on cost.** It now retires the series, so it repeats "retired". Nothing asserts any more that a silent live series costs reads nothing |
| `life_test.go`, `edge_test.go`, `sharing_test.go`, the checks of `Born` and `Runner.Newest`, and of columns, pasts and prepared steps | Their subjects are gone. Seven other planted bugs in the new ends and in the choice of a replica were caught |
| `TestAReadKeepsWhatOverdueUpkeepLeftToIt`, `TestAReadOfARateOpensNoFileAfterACheckpoint`, and repeated instants that were evaluated once | Gone with their mechanisms, and not replaced. They asserted costs |
| `together_test.go`, `property_test.go` | Stricter: split scrapes, siblings, pairs, compaction and more planted bugs |
| `damage_test.go`, `ways_test.go`, `upgrade_test.go`, `kernel_test.go`, `memo_test.go`, and those of `serve` | As strict, on the new calls |
| `head_test.go`, `index_test.go`, `labelpool_test.go` | Rewritten for the new structures. Only their lists of tests were compared |

## Not tried

- The division of a hot shard's summaries among readers (5962319c), which no run set out to cause.
- Power loss, real arm64 hardware, an amd64 processor without AVX-512, and full load.
- Samples that are really days old: dense packing was brought forward with `--dense-after`.
- A pair's data from 0.3.0, two series with one whole key, `tidemark import`, remote write 2.0 and OTLP.

## Afterwards, on an idle machine

The lead ran all 44 faults once more with `--scale 0 --calm 5s --seed 7`, on 762bfb3c. Every promise was kept, over 13,315 writes and 15,985 answers. `kill-node` and `restart-node` met the p99 target.
**`pause-node` missed it again, with 131 ms over 269 queries, so the run failed.** A crowded machine does not explain that one.
Three pauses alone, side by side on a busy machine, gave 22.5, 7.5 and 11.2 ms on 9b2c6e03, from before tiles, and 27.7, 7.4 and 12.2 on 762bfb3c. Both missed the target in the first.
So a miss is not new, but the 131 ms was not reproduced, and its cause is unknown.

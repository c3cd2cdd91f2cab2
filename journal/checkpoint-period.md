# Checkpoints on large nodes, and the rest of a sample's cost

Every time here is from a 32-core virtual machine with a load of 20 to 80. "Start" is main before 03f72b26.

## The problem

Three nodes with shards of full-load size (`--scale 0.1`, 128 shards, 12,000 queries a minute) spent 115 ns on applying a copy of a sample, 60 on checkpoints and 51 on compaction.
A shard checkpointed every 100 s, with 31 samples a series. Two bounds on the log caused that: 320 bytes a series, and an eighth of the memory. The second took a logged byte for a byte of memory,
but a sample takes 5 bytes in the log and about 2 in a table. Short tiles cost three times: a checkpoint has a fixed cost for each series, compaction packs again any tile under 128 rows, and a read opens more of them.

## What was built

The limit is 1,280 bytes a series. Its memory bound is scaled by the measured ratio of the log's size to the unflushed bytes, so the rules for early checkpoints, refusals and strain did not change (03f72b26).
I considered a second set of thresholds on memory, and it would have doubled each of those rules.

| one run each, the set-up above, 95 s of three nodes | start | 03f72b26 |
|---|---|---|
| checkpoints on a node | 117 | 14 |
| CPU of checkpoints; of compaction, s | 5.1; 4.4 | 1.3; 0.5 |
| nodes' cores | 0.62 | 0.56 |
| a node's slabs; its mapped files, MB | 135; 605 | 246; 467 |
| disk with logs, bytes a sample | 7.9 | **15.1** |

The second window flatters: a whole period has 20 checkpoints in such a time. The disk is the price. The log is a fixed 750 bytes a series, which doubles a benchmark of 20 minutes and is 0.2% of 15 days.
A restart replays about five times as much, which I did not time. [That came later.](#a-restart-after-a-crash) Nodes under about 200,000 series already checkpointed by the period, and gain nothing.

At half of full load, with 512 shards, 4712be93 took 3.5 cores and 22.1 GB, of which 6.6 were mapped files, with an ad hoc p99 of 38 ms (one run, seed 4108). Applying took 124 ns a sample.

## A restart after a crash

Three nodes with 600,000 series on 64 shards took 300 scrapes, and were killed. One node's folder was then opened three times by each build in turn, on four crowded cores, from the page cache.
Its log had 275 MB under 0.3.0, and 537 MB now. Only the two later builds have the compiler's profile.

| until the node logs `recovered shards` | 0.3.0 | 4c8455b0 | 660955eb |
|---|---|---|---|
| seconds | 0.8, 0.9, 0.9 | 1.9, 2.3, 2.7 | 1.7, 2.4, 2.3 |
| seconds of CPU | 2.7, 2.9, 2.8 | 6.4, 7.7, 8.0 | 5.7, 6.7, 6.6 |

**So a crash costs 2.3 times the CPU that it did, and that is not mended.** In proportion, a node with all 12 million series needs 130 s of CPU, and must read 10 GB. A cold disk was not timed.

| change | seconds of CPU, by itself |
|---|---|
| A replay notes no arrivals, which had kept siblings from sharing an append (055947f9) | from 6.6 and 8.1 to 6.0 and 6.8, with the changes for [new series](new-series.md) in that build too |
| Four segments are checked at once, and a state's labels are spelled into one buffer (95b60b1b) | from 6.8, 6.4, 6.3 to 5.3, 5.8, 5.9 |
| No lookahead in a replay, whose shard is in the cache | from those to 7.0, 5.5, 5.3. Not committed. |

Half of what is left is applying. Only half the log would restore the earlier time, and that brings back tiles which compaction must pack again.
I kept the limit: its gain is there all the time, two other copies serve during a replay, and a clean stop checkpoints first.

## Applying

Builds that share one core at the same time differ by about 1% between repeats, where builds on different cores differ by 10%. These were built with the compiler's profile.

| ns a sample | 0.3.0 | before | lookahead | and a short path for steady series (4712be93) |
|---|---|---|---|---|
| no siblings (`BenchmarkSiblings/1`) | 90.0 | 100.1 | 93.5 | 90.6 |
| the benchmark's series (`BenchmarkNode` with 64 shards), two cores | | 116.3, 122.1 | 116.7, 120.9 | 115.2, 120.8 |

So lone series are level with 0.3.0, and the usual mix gains nothing to speak of. [The first try at a lookahead](strips.md#what-each-step-gave) had found the same, and I wrongly blamed its small working set.
A cache line costs 7 to 10 ns here even in long runs on huge pages, and a sample touches 2.4.

The heap of a lone series, averaged over a period, is 563 bytes against 580 under 0.3.0. It was 586 before the two changes to slabs below, so this benchmark never showed the earlier 14%.

## Memory and allocation

| change | effect |
|---|---|
| Room for 12 further rows in place of 20 (886ac996) | 464 to 450 bytes a series, for 2 ns a sample. Room for 8 gave 444 for 5 ns. |
| Slabs in pieces of 64 KiB (692616a2) | Slabs were 11% of the bytes allocated at half load, and 3% in a later run at 0.15. |
| Memos in chunks, and scratch for sorting quantiles (the same commit) | They were 8% of those bytes, and are no longer among the first 14 sites. |
| Two loops without `Mask.All` (likewise) | They made 56% of all allocations, but only when built with the compiler's profile, which tests turn off. `-gcflags=-m` shows such loops as `moved to heap: #state`. |
| One moment for each time in the series limit's timelines (likewise) | They held 115 MB of a 3.2 GB heap. Not measured afterwards. |
| Packing a checkpoint straight into its file (fd32cfea) | Faulting in the buffer was 3.6% of 400 nodes' CPU under ingest. A fresh page costs 1.8 µs here. |

## On machines without AVX-512

The second run on 400 nodes had only AVX2, where unpacking jittered times took 2% of the nodes' CPU. That routine now needs only AVX2 and a quick PDEP, which AMD has from Zen 3 on.
A column of 150 times takes 65 and 91 ns, against 71 and 82 with AVX-512 and 182 to 245 in portable code. Tile headers still have no AVX2 code, and take 1% there.

## What did not show

Start and 886ac996 ran side by side on four cores, at a twentieth of full load and ten times its queries, on three seeds. The nodes took 0.50, 0.47 and 0.47 cores before, and 0.51, 0.47 and 0.47 after.
Applying, checkpoints and compaction fell from 4.5, 3.9 and 4.0 s to 3.2, 3.2 and 3.1, reads were level, and serving and messages rose. Others' changes are in that build too.

## Not built

| idea | why not |
|---|---|
| A slope for each lane | By my sums 5% of the resident memory, for more refits and a change to every reader and both assemblies. |
| Taking the series off the write path | About 35 ns a sample, or 4% of the cores, for some 100 places that read a series' newest time. |
| Transposing and summing in one AVX-512 loop | About 4% of exact reads. |
| Unmapping files | It would meet the target for resident memory, and [free nothing](memory.md#releasing-pages-frees-little). |
| Pauses while a read folds stored steps | In two minutes about 200 turns took over 3 ms of CPU, nearly all under 20. The fold holds its part's lock, so a queued first load would hold up upkeep and every refresh behind that. |

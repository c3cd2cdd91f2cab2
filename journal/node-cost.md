# What a query costs inside a node

## The problem

At ten times the queries, 400 nodes took 66 to 79 cores, and the whole cluster must take 70. I merged the profiles of about 50 nodes from each of [the runs](headroom-runs.md).

| share of the nodes' CPU | run 1 | run 2 | run 3, 1,000 nodes | run 4, with these changes and many others |
|---|---|---|---|---|
| exact scans | 18.3% | 23.4% | 18.6% | 19.5% |
| summary reads | 14.9% | 17.1% | 16.9% | 18.1% |
| warm-up | 11.2% | 9.9% | 9.1% | 12.5% |
| sealing steps | 6.3% | 7.2% | 7.1% | 6.6% |
| marking; allocating | 3.6%; 5.4% | 4.2%; 6.2% | 4.4%; 4.9% | 4.7%; 6.1% |
| joining huge pages | 2.8% | 1.4% | 3.9% | **0.1%** |
| finding a filtered read's members | 1.1% | 0.8% | 1.3% | **0.4%** |

**The profile is flat.** No function of ours takes 3% by itself, and I found no large gap. The changes below are small, and so is their sum.

## Cost follows strips, not series

I timed each call of the kernel in a throwaway build: one node, 32 shards, `--spread 2 --scale 0.2 --queries 50000`. That set-up has about the real runs' profile of reads.
Times are by the clock on four crowded cores, and include adding to groups.

| µs a strip | 1 lane | 15 lanes | share of the kernel's time |
|---|---|---|---|
| up to four steps, tried in memory | 0.4 | 0.5 | 13% |
| up to 32 steps, from the general reader | 3.0 | 2.8 | 35% |
| more steps | 7.3 | 7.5 | 52% |

So a lone series costs what 16 siblings do, and a third of a long read is spent before its first step. Wider vectors can gain little. Fewer tiles to open, or strips that hold several sources' lone series, could gain more. Both change the stored format.

Instants of `rate[5m]` and `rate[1m]` that left memory took 18% of that time. In a second run I counted why. Over half began in a file, in a metric that had no [tails](tails.md) yet, and a sixth were series that had ended.
Earlier tails would cost 300 bytes a series, and memory is over its target, so I left the rule.

## What each change gave

| change | how I knew | effect by itself |
|---|---|---|
| `Mask.All` takes the loop's body, and returns no closure (f5fe2d91) | A profile-guided build allocated in such loops: over a quarter of run 2's objects. Two loops had been rewritten by hand. | `-gcflags=-m` no longer shows the mask or its closure escaping. Not timed alone. |
| Buffers lent by size (85b04868) | Replies, frames and slabs had pools for all sizes, which dropped the large buffers. Each large user grew new ones. | Nodes allocate 30 to 41% fewer bytes, together with the layouts below and others' changes. |
| Large spares held weakly (e5b5d505) | In a `sync.Pool`, a few giant replies' spares were 8% of the live heap. | They are garbage now. The price is that each collection empties the pool, and refilling it is a tenth of the bytes allocated. |
| Huge pages only with 512 MiB in full stretches, and a growing wait before a stretch is joined again (2ae0fb45) | The threshold counted address space, and nodes with a 200 MB heap had mapped more while history loaded. | Joins fell from 2.1% to 0.9% of a 1.2 GB node's CPU, and to nothing on small ones. **Run 4's gateways still spent 2.7%,** probably since their heaps were growing. I did not measure what the lost huge pages had gained. |
| Layouts as offsets from a member's first group, and a filter that skips members by their range of groups (c5de9621) | Layouts were a tenth of run 3's heap. Its two busiest nodes spent 4 and 6% on finding one pod's members. | That search takes 16 to 59% less. Members' memory went from 127, 79 and 52 MB to 116, 68 and 53. |
| Tile headers with AVX2 (dc410529) | 1.1% of run 2. | Opening 16 lanes without AVX-512 takes 134 to 146 ns, from 199 to 224. With it, 113 to 128. |
| Sums with AVX-512 (19a5ac4e) | 1.6% of run 3. | In three pairs of `BenchmarkAdHoc` that loop went from 1.09, 1.05 and 0.96 s to 0.77, 0.77 and 0.73, of 22. |

The new layouts first gave a member five fields, and Go keeps at most four in registers. Moving a watermark then took 16 ns in place of 3, which was 0.5% of a node. The pairs below and run 4 still have that mistake.

## All together

Both builds ran at once on four cores, with the compiler's profile. The later one, 19a5ac4e, has others' changes too. The first three are one node for 300 s, and the last is three nodes for 60 s. No checked answer differed.

| seed, scale, queries a minute | node CPU, s: before, after | allocated, GB | anonymous memory, GB |
|---|---|---|---|
| 9101, 0.12, 36,000 | 176.9, 171.3 | 16.2, 9.5 | 1.89, 1.79 |
| 9102, 0.1, 24,000 | 95.1, 93.7 | 9.8, 6.5 | 1.26, 1.18 |
| 9103, 0.1, 24,000 | 91.5, 90.5 | 7.6, 5.3 | 1.26, 1.16 |
| 4108, 0.1, 8,000 | 22.7, 21.9 | 1.8, 1.5 | 2.35, 2.29 |

**That is 1 to 3% of the CPU, and 3 to 9% of the memory.** I had expected a tenth of the CPU. The first pair overloaded its cores, and the earlier build failed 692 ad hoc queries to the later one's 321.
The other pairs' ad hoc p99 was 78, 48 and 52 ms before, and 72, 54 and 57 after.

A window of 50 s had shown the later build 7% slower. Backfills that stand by, idle upkeep and checkpoints come every four to ten minutes, so a shorter window mostly measures their phase.

## What lost

| idea | result |
|---|---|
| Copy only two rows of a table in which no window begins or ends (440bea63) | The copy was 0.9% of run 3. But `increase[1h]` took 2.50, 2.31 and 2.54 s against 2.48, 2.34 and 2.45. The table became two sections, which seems to cost what the rows did. |
| Align the rows of a reply's groups to cache lines | Within the noise. Not committed. |

## Not built

| idea | estimate, as a share of the nodes' CPU |
|---|---|
| Keep sorted only a band of the window of `quantile_over_time` | 0.3 to 0.8% |
| Keep a strip's progress in the strip, so that upkeep touches no series | 1% |
| Lend the rows of backfills, and of replies with over 512 steps | 7% of the bytes allocated |

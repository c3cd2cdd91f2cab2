# From a sender to a primary

## The problem

On nine nodes, the estate's gateways took 3.7 cores for 3.4 million samples a second, where the floor is 0.4. A tenth of the requests took two ticks, and a sample took 19.6 bytes between members.
Full load on one machine took [11% more cores than on 0.5.0](cost-of-level-3.md#after-the-work-on-the-estate), and nobody had profiled it.

Local figures are from an AMD EPYC whose load average was 30 to 55 on its 32 threads. Rivals ran **at the same time on one core**, and CPU time was counted. Run in turn, equal work differed by half.
The seed was 7127, and the tuning was on 5 and 9.

## Keys

Keying was 39% of a gateway's CPU. One of the estate's series has 520 bytes in 14 labels, of which 4.2 differ from the last series'. Which ones follows no pattern, so the cost was mispredicted branches.

| `BenchmarkDecode`, ns a series, from the compressed body to keys and shards | the estate | full load | full load in 2.0 |
|---|---|---|---|
| before | 310, 320, 316 | 147, 205, 162 | 178, 178, 176 |
| one loop finds the changed labels with no branch, and a second hashes them | 228, 242, 227 | 129, 173, 149 | 183, 204, 176 |
| and a pod that has only moved keeps its hash | 214, 221, 217 | 128, 171, 152 | 179, 213, 173 |

The keys are the same, and the portable twin serves arm64. Remote write 2.0 does not use the loops. At full size a gateway's sample went from 1,100 ns to 930, on other machines and with the look-ups below.
**Twice the floor is missed.** What is left there has no large part: snappy 15%, the two loops 15%, the rest of decoding 18%, system calls 10%, Go's scheduler 9% and packing 7%.

| not kept | why |
|---|---|
| hashing every label, with no comparison | By counting instructions it ties on the estate, and loses at full load, where 1.5 labels change. Not built |
| fetching ahead in snappy, and in the first loop | 207 and 211 ns against 209. The processor does so already |
| writing a series' fields in place, and passing the layout by pointer | The profile blamed those copies for a sixth. Without them it was 1 to 2% faster, since the wait moved to the next instruction. Not committed |
| decompressing into a window that stays in the cache | Senders that use S2's encoder copy from anywhere in the body |

Over half of a gateway's garbage was one buffer: a request in 25 is small, and the rule against oversized buffers then threw a megabyte away. That is mended, and was not timed by itself.

## One tick for a new pod

A new series was found out by a round, and sent in the next one with its whole group.

| option | |
|---|---|
| Send the second round at once | 170 requests a second would each make about 100 entries, half as many again as all ticks have |
| Smaller groups | Less is sent twice, but it still takes two ticks, and the checks cost 0.2 to 0.4 bytes a sample |
| Send the labels of any source that the gateway has not seen | A gateway that restarts, or whose memory is too small, would send all labels. That is how the table failed |
| **Ask a primary about one series of such sources first** | Kept. A wrong guess costs one small message. Picking the series evenly bounds the known series that go with labels by the new ones |

| the estate at `--scale 0.03` on real processes, single runs | requests that took two rounds | write p50; p99, ms |
|---|---|---|
| one look-up for a request | 76 of about 1,110 | 31; 73 |
| up to four, and a source is confirmed although another of its request is not | none | 30; 56 |

At full size, 0.04% of requests took two rounds, where a tenth have a new series. The p99 there was still 700 ms, from stalls of the nodes' disks.
A later run on six nodes, with five times the queries and two thirds of the senders, had about 116 ms in the gateway, from buckets that double. **So the target of 100 ms is missed.**
In its rollout, with senders catching up, a tenth of requests took two rounds again. Probably they had more than four unconfirmed sources, both new and known. That was not traced.

**Wrong guess.** We reckoned that a new source would seldom share a request with one that awaits confirming. But a pod's three exporters start together, and a request with a miss confirmed nothing, so the mixture lasted.
The groups also changed which series got a quota's last room, which an end-to-end test caught. A tenant with a quota now sends all groups' labels if one is new.

## A first scrape

Defining a series took a gateway about 5 µs. Hashing a source once, checking UTF-8 in one pass and fetching labels ahead took `BenchmarkFirstScrape`, model included, from 5,316, 5,540 and 5,887 ns to 4,480, 4,625 and 4,816.
Gateways are not what limits it. At full size they used 1.8 of 8 cores, with all of their 512 MiB in rounds of 370 ms, and one node's log was busy 77% of the time. More in flight might even out a slow moment of one node, and was not tried.

At a billion series, each gateway sent 2,300 entries a second again to stalled shards, since each waiting round tried by itself. They now share one try in 200 ms. In a simulated stall of 10 s, a shard gets 384 entries where it got 3,487.

## Bytes

The figures are of a model: one tick of the whole estate's real requests, with slots as in shards of their full size. They leave out frames, replies and defines.
The rival is the format of the commit before "batch: pack floats in columns that are read without a branch".

| a sample | records with varints | columns of fixed widths |
|---|---|---|
| bytes to the primary | 6.82 | 6.91 |
| bytes to each backup, with one generation; with 200 | 3.74; 4.37 | 3.43; 3.93 |
| ns to read a gateway's entry | 20.6, 21.1, 20.7 | 15.9, 16.7, 16.2 |
| ns to read a log's | 25.0, 17.5, 17.2 | 15.0, 9.9, 9.5 |
| ns to write a gateway's | 16.3, 16.0, 17.7 | 19.8, 20.0, 20.3 |
| ns to write a log's | 25.1, 16.0, 15.5 | 26.6, 15.7, 15.4 |

The columns stay: a log's entry is read three times. At full size, a build with the look-ups and without the columns took 17 bytes a sample. **The target of 12 is missed, and no coding of these fields can meet it.**

| bytes a sample, in columns | header | heads | times and generations | keys or slots | values |
|---|---|---|---|---|---|
| to the primary | 0.34 | 1 | 0.52 | 4 | 1.04 |
| to each backup | 0.21 | 1 | 0.34 | 0.84 | 1.04 |

| further | would save, over all three hops | why not |
|---|---|---|
| a Huffman code for each 64 KiB | 0.4, measured | Keys and slots are noise |
| ideal codes for heads and for values' bytes | 1.0, by their entropy | That leaves 12.8 before frames and defines, and reading is serial again |
| 12 bits of key for a sample that follows its sibling, which 61% do | 1.5, estimated | It needs keys by slot on the primary, and fails at every scrape for siblings whose slots lie apart |
| steps from last values | 2.7, [estimated](short-tick.md#bytes) | Half a core |

Only the last three together come near 12.

## The tick

**Wrong guess.** At a quarter of full load on saturated cores, 0.5.0 and this build both ran 33 rounds a second, so we cleared the tick. Then a tick of 45 ms changed neither the cores nor the waits at full load.
A round left early once it had 2 MiB for each member, and full load makes that in 31 ms. So many ticks had a full round, and a small one at the instant that touched most shards again. In a simulation, 20 such ticks had 31 rounds. Steady writes now leave early only at 64 MiB.

A light load still pays for the tick. At `--scale 0.15` the nodes took 1.2 cores against 0.5 on 0.5.0, for a p99 of 77 ms against 242, in single runs.

From 16 nodes on, a test counts a tick of 250 ms. It has one frame for each gateway and primary, and one entry for each gateway and shard, which a primary merges. So 16 gateways and 90 nodes make 5,800 frames and 65,000 entries a second,
where the estate has 900 and 100,000. Only the search for a frame's lessons grows with all three: at most 370,000 steps a second on a gateway, by arithmetic.

## Full load is still dearer than on 0.5.0

These ran in turn on an otherwise idle machine of 32 cores. The later build is "route: count the remembered sources in the budget, and bound them by the writes' memory", with that day's changes to the nodes and the queries.
They are shorter than [the earlier runs](cost-of-level-3.md#method), so compare only within a row. No checked answer differed.

```sh
tidemark-bench compare --scale 1 --seed 6143 --history 30s --warmup 45s --duration 20s --checks 30 --tidemark PROGRAM --dir runs
```

| every run, in order | 0.5.0 | later |
|---|---|---|
| **cores** | 7.86 / 6.60 / 6.47 | **7.87 / 8.03 / 7.05** |
| of those, the gateway's | 1.95 / 1.63 / 1.63 | 2.02 / 2.00 / 1.84 |
| of those, the nodes' | 5.90 / 4.95 / 4.82 | 5.82 / 6.01 / 5.19 |
| write p99, ms | 77.9 / 69.2 / 70.6 | 79.5 / 77.2 / 76.4 |
| panel p50; p99, ms | 6.5 / 5.6 / 5.5; 36.2 / 24.6 / 33.5 | 5.1 / 4.9 / 4.6; 20.5 / 25.6 / 25.1 |
| peak resident GB | 22.0 / 18.8 / 18.6 | 16.7 / 16.6 / 16.6 |

**The target is missed,** by 9% between the best runs and 19% between the medians. With hardly any queries, and before ticks were kept whole, 0.5.0's one undisturbed run took 3.39 cores, and two of the later build 4.11 and 4.19.
The gateway had 0.2 of that difference, and the nodes 0.5. So most of it is writes.

Keys are what stands in the way. At full load 0.5.0's table holds every series, so a gateway hashes a series' bytes once and a primary logs the entry as it comes. Now a gateway walks the labels and places each metric,
and a primary reads, resolves and packs each sample again, which we put at 0.3 cores from the estate's profile. The rest of the nodes' part was not traced. Giving small clusters the table again would end that, at the price of two write paths for good.

## Not done: OTLP and loads without the table

OTLP asks whether a series is new to its gateway, in order to end renamed ones before the write is acknowledged. With keys that is known only after a round. Its keys are also hashes of attributes,
and building the labels that a series' key needs would take about 2 µs a sample. Both need a design of their own, so a gateway's memory still grows with OTLP's series, up to its bound.

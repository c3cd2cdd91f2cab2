# What a sample and a query cost a gateway

Figures are from a virtual machine with 32 threads of an AMD EPYC, whose load average was 30 to 140 throughout. Equal work varied by a third.

## How I knew

Two runs at full load with one gateway (`--scale 1 --seed 4108`), each profiled for 60 s. They are single runs, and the machine was more crowded in the first.
The second has all of this file but the JSON and the single core.

| seconds of CPU in a minute | before (a1bd70ac) | after (4ba4b3ec) |
|---|---|---|
| snappy | 15.1 | 6.1 |
| hashing labels | 7.4 | 4.5 |
| the rest of the write handler | 18.4 | 18.6 |
| building a round's entries | 11.9 | 6.1 |
| delivering them | 3.5 | 2.7 |
| gzip | 8.3 | 5.6 |
| JSON | 4.2 | 4.7 |
| the engine: plans, frames, merging, evaluation and the cache, without its helpers | 17.2 | 17.8 |
| HTTP outside the handlers | 10.9 | 12.6 |
| Go's scheduler | 6.3 | 8.9 |
| marking | 3.2 | 3.3 |
| **all** | **122.7** | **108.3** |
| live heap, and peak resident, GB | 2.7, 6.2 | 2.0, 4.3 |

If writes are given three quarters of HTTP and two thirds of the scheduler, a sample went from about 380 ns to 300. That leaves 1.3 and 1.4 ms for a query. So this machine was already
far quicker than the 850 to 1,260 ns and 2.8 ms of the 400 nodes, where frames cost more.

## A sample

`BenchmarkFleet` sends the benchmark's own bodies for 3 million series, between the sockets. "Dealt" deals series to eight queues in turn, as Prometheus does.

| CPU ns a sample, three alternating runs | before (421a3cf6) | after |
|---|---|---|
| 1.0 | 309, 311, 288 | 202, 200, 199 |
| 2.0 | 283, 309, 294 | 235, 256, 259 |
| 1.0, dealt | 337, 314, 315 | 235, 241, 224 |

A real gateway with 3.6 million series and no queries took 227 ns a sample in all, in one run at 1.5 million samples a second.

| change | by itself | |
|---|---|---|
| snappy with no branch on an element's kind or length (92bf20c7) | 66 to 38 ns in a loop, before it took four-byte offsets too; 65 to 26 for bodies from Prometheus' encoder; 30 to 17 for 2.0 | [An earlier try](ingest.md#three-more-tries-none-kept) gained nothing. Here a table gives the length and the offset, and conditional moves choose between a literal and a copy. |
| NH in place of two `maphash` sums (96971feb) | 41 to 25 ns, at full load | I had expected 12. The loop's length varies from series to series. |
| merging by runs of siblings, with a builder for each shard (d6db56a3) | about 46 to 39 ns | Two fifths of what was left were misses on 1,024 builders. |
| sorting runs by shard, with one builder (05935175) | the whole benchmark from 208 to 195 ns, in one run each | It also freed 600 MB: each builder had kept the memory of its largest entry. Phases now sort runs, and not samples. |
| 95 bits of a key in the table (60ebb6fc) | 46 to 37 bytes a series with the index, at full load | |

NH has a proof where `maphash` has only a purpose: two given inputs collide under at most one secret in 2^64. Keys never leave the process, so a sender learns nothing of the secret.

Not built:

| idea | why not |
|---|---|
| skipping the walk over a known series' labels | 16 ns, but a wrong guess at where the labels end must be undone |
| faster refs in 2.0 | They are 65 of its 210 ns, and the best next step for that version. |
| putting dealt siblings side by side again | Their refs are not adjacent, since each queue defines its own. The gateway would have to keep each series' strip. The nodes apply such samples one row each. |
| rounds four times as large in a small cluster | It might save the nodes 0.3 cores of work for each entry, but their bursts of applying would be four times as long. |
| keeping `net/http` from reading ahead on a write's connection | It is two of about four wake-ups a request, and needs a server of our own. [It did not.](#a-writes-wake-ups) |

## A write's wake-ups

On 400 nodes a sample still took 630 to 700 ns. Go's scheduler was 14% of that profile, and its monitor thread is in no profile of Go's own.
The model here is 18 nodes and one gateway at `--scale 0.045 --queries 1`, with two builds at once on the same four cores. Each figure is 45 s.

| the gateway, three seeds, with the compiler's profile | 4c8455b0 | 660955eb |
|---|---|---|
| CPU, ms a second | 87, 87, 80 | 71, 69, 61 |
| times that a thread ran, a second | 969, 972, 932 | 561, 546, 506 |
| all nodes' CPU, ms a second | 131, 129, 113 | 134, 128, 115 |

That is from 630 to 500 ns a sample. A real gateway has five times the requests and so shares more wake-ups, and **no cluster has run this.** At best it is 0.4 of the 7.8 cores, so the target of 5 stays missed.

| change | by itself | |
|---|---|---|
| One loop for series with short labels and one sample (210e66b7) | `BenchmarkFleet` from 181 to 167 ns, one run side by side | A value of 0 is left out of the protobuf, and had missed the quick path. |
| `net/http` watches for a hang-up only once a write waits (c09fbe1f) | in windows of 15 s: from 65, 57, 63 ms to 55, 59, 57, and in another run from 126, 149, 138 to 125, 151, 120 | **Removed again.** It replaced a private callback by reflection, for 4 to 8% of a gateway that only takes writes, and two of the six windows were worse. The table above includes it. |
| Raw system calls on connections that carry small writes (22d16f7d) | from 55, 59, 57 to 52, 56, 55 | [As for frames](messages.md#one-frame). The monitor thread went from 9% to 4%, in two different runs. |
| Unrolling NH; a tighter `locate` | 182 to 181 ns; 167 to 169 | Not committed. |

The nodes gained nothing. On 400 and on 1,000 nodes, 96 served two to four primaries. In the cases that I listed, most split teams differ from a whole one in a single replica. If that one has the least hash it becomes the primary, and all three nodes pay for a second tick.

## A query

Merging, evaluation and the cache were only 7.5 s of the minute, and 6 of the 96 ms of a panel in the slowest 1%. JSON and gzip were 15 s. The rest is spread over hundreds of
functions that each run with cold caches, none over 2%. So I worked on the encoding, and **the aim of half the CPU for a query is missed.**

| ns a point | before | after | |
|---|---|---|---|
| gzip of four real answers | 53, 82, 52, 56 | 32, 45, 25, 32 | AVX2, with the same bytes (50e27e80). Eight digits are packed by multiplying and shifting neighbours, since `PEXT` is slow on older AMD processors. |
| JSON of rates, three alternating runs | 28, 56, 54 | 16, 25, 14 | AVX2 spells the whole part and the decimals at once (2a7944f9). |
| JSON of whole numbers | 17, 22, 18 | 10, 6, 6 | |

Two guesses were wrong. I took the JSON's cost for stalls on reading its own stores, but a version in Go that only stores took 36 to 42 ns against 33 to 34, and was not committed. And I took the compressor's for
loads that wait behind stores with late addresses, but storing to a fixed address changed nothing. Both simply run many instructions. arm64 has the portable code of both, and of snappy.

**One core writes a long answer again** (300200b1). It is now ahead of the client, so [parts on several cores](gzip.md#several-cores) only delayed the first byte. Medians of 40, three times, with the benchmark's inflater over loopback:

| ms until the client has it all | several cores | one |
|---|---|---|
| 350 lines of an hour | 12.5, 12.0, 11.7 | 11.3, 12.4, 10.6 |
| two of those at once | 14.1, 12.7, 14.5 | 12.5, 12.3, 11.0 |
| 1,500 lines | 43.2, 43.9, 42.8 | 43.7, 45.6, 43.4 |

It costs 1.6% more bytes, since its parts are shorter.

**So encoding a wide panel costs about half, but the panel is hardly faster.** Of the 96 ms of the slowest 1% at full load, the nodes had 39, the client's inflating 20, and the gateway's own stages 8. Only
[sending such answers uncompressed](roofline.md#the-floor-that-large-answers-set) would remove the inflating, and the reasons against that still hold.

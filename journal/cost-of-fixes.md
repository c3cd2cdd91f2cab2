# What the fixes after 0.4.0 cost

**At full load, the fixes [up to 2d82a9b0](#up-to-2d82a9b0) slow the slowest writes: the median run's acknowledgement p99 is 18% higher, and its p99.9 four times as high.** Three runs each show no cost in cores, or in the overall panel, alert or ad hoc p99.
They were timed together against 0.4.0 (4c8455b0). Earlier runs showed no cost up to 115203b7, and perhaps a small one [up to 9e2c2e3a](#up-to-9e2c2e3a).
The higher p99.9 showed again [up to 33aaff3f](#up-to-33aaff3f), at an age of the cluster at which 0.4.0 was not timed.
[An earlier entry](cost-of-the-fixes.md) has the fixes after 0.2.0.

Each build ran this with its own `tidemark-bench`, on a new cluster each time. The builds alternated, 0.4.0 first, with no untimed run before them.
The machine was an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, which the benchmark shared. Its host had other tenants.

```sh
go build -o bin/ ./cmd/...
mkdir -p runs
bin/tidemark-bench compare --scale 1 --seed 4108 --history 15m --warmup 150s --duration 90s --tidemark bin/tidemark --dir runs
```

| every run, in order | 0.4.0 | 115203b7 |
|---|---|---|
| panel p50, ms | 6.0 / 7.2 / 5.6 | 5.8 / 5.7 / 5.4 |
| panel p99, ms | 39.2 / 90.5 / 34.1 | 37.3 / 37.0 / 31.5 |
| whole dashboard p99, ms | 217 / 257 / 205 | 211 / 201 / 182 |
| first load p99, ms | 270 / 290 / 233 | 287 / 217 / 199 |
| alert p99, ms | 33.1 / 93.2 / 32.5 | 39.6 / 31.5 / 31.2 |
| ad hoc p99, ms | 71.3 / 107 / 65.2 | 67.8 / 69.9 / 60.2 |
| write acknowledgement p99, ms | 80.3 / 147 / 72.0 | 81.9 / 73.4 / 69.9 |
| cores | 9.48 / 9.23 / 8.27 | 8.83 / 8.56 / 7.74 |
| peak resident GB, mapped files included | 45.3 / 44.0 / 42.6 | 43.0 / 43.4 / 42.7 |
| disk bytes a sample, all copies and logs | 11.83 / 11.46 / 10.51 | 11.72 / 11.15 / 10.85 |
| loading the history, s | 259 / 208 / 163 | 192 / 207 / 183 |
| the benchmark's own send delay p99, ms | 9.6 / 29.4 / 6.5 | 6.7 / 6.7 / 4.9 |
| CPU that the host withheld in the whole run, s | 391 / 215 / 7 | 52 / 99 / 30 |

No timed query or write failed, and none of 1,490 checked answers differed.

The runs do not show a gain either. The host withheld the most CPU from 0.4.0's first two, and in the second the benchmark itself sent late.
Each median of 115203b7's panel, ad hoc and write p99, cores and memory lies within 0.4.0's range. A cost of a few percent would not show.

The load has one tenant, and no pair, OTLP, loaded rules, bucket or fault, so it does not time the fixes of those. It has one seed, on which 0.4.0 was tuned.

## Up to 9e2c2e3a

**The fixes up to 9e2c2e3a may cost a little: the median run took 4% more cores, and its panel, write, alert and ad hoc p99 were 5 to 15% higher.**
Each of those medians lies within 0.4.0's range, so three runs do not settle it. The method and the kind of machine were the same, and 0.4.0 ran again.

| every run, in order | 0.4.0 | 9e2c2e3a |
|---|---|---|
| panel p50, ms | 6.2 / 5.5 / 5.9 | 6.2 / 5.8 / 5.9 |
| panel p99, ms | 51.8 / 32.8 / 33.5 | 35.2 / 34.5 / 41.2 |
| slowest panel, ms | 866 / 724 / 769 | 901 / 919 / 947 |
| whole dashboard p99, ms | 219 / 183 / 197 | 189 / 195 / 203 |
| first load p99, ms | 368 / 193 / 224 | 219 / 242 / 305 |
| alert p99, ms | 43.3 / 32.5 / 33.5 | 38.1 / 37.3 / 40.8 |
| ad hoc p99, ms | 80.3 / 62.0 / 63.2 | 69.9 / 72.7 / 74.2 |
| ad hoc p99.9, ms | 168 / 155 / 158 | 175 / 185 / 213 |
| slowest of 54 label lookups, ms | 21.4 / 13.1 / 16.0 | 42.9 / 23.2 / 16.7 |
| write acknowledgement p99, ms | 87.8 / 72.7 / 74.2 | 77.2 / 78.7 / 81.9 |
| cores | 9.65 / 8.37 / 8.53 | 9.31 / 8.75 / 8.90 |
| peak resident GB, mapped files included | 44.3 / 43.9 / 43.3 | 43.9 / 44.0 / 43.5 |
| disk bytes a sample, all copies and logs | 10.98 / 10.88 / 11.61 | 10.11 / 10.35 / 11.71 |
| loading the history, s | 225 / 193 / 181 | 185 / 183 / 188 |
| the benchmark's own send delay p99, ms | 10.1 / 6.4 / 8.6 | 7.4 / 6.6 / 6.5 |
| CPU used in the whole run, history and benchmark included, s | 7,337 / 6,661 / 6,566 | 6,768 / 6,496 / 6,415 |
| CPU that the host withheld in the whole run, s | 132 / 13 / 44 | 22 / 23 / 29 |

Each run took 3.0 million samples a second. No timed query or write failed, and none of 1,494 checked answers differed.

0.4.0's range is wide because of its first run, from which the host withheld the most CPU. Its other two beat every run of 9e2c2e3a on cores and on those four p99s.
The slowest panel and the ad hoc p99.9 were worse in every run of 9e2c2e3a than in any of 0.4.0, though each rests on a few queries.
The whole run's median CPU was 2% lower. No run was profiled, so no difference is traced to a fix.

## Up to 2d82a9b0

**The write acknowledgement's p99, p99.9 and maximum were worse in every run of 2d82a9b0 than in any of 0.4.0.** The median p99 rose from 76 to 90 ms, and the p99.9 from 122 to 516 ms.
The median panel p99 was 36.2 ms under both. The method and the kind of machine were the same, and 0.4.0 ran again.

| every run, in order | 0.4.0 | 2d82a9b0 |
|---|---|---|
| panel p50, ms | 6.0 / 5.6 / 5.6 | 5.6 / 5.6 / 5.7 |
| panel p99, ms | 34.1 / 36.2 / 37.7 | 36.2 / 33.8 / 42.1 |
| p99 of the 623 panels over all hosts, ms | 46.5 / 57.3 / 51.3 | 76.4 / 61.4 / 65.2 |
| slowest panel, ms | 858 / 875 / 808 | 824 / 710 / 717 |
| whole dashboard p99, ms | 195 / 191 / 176 | 182 / 180 / 187 |
| first load p99, ms | 240 / 231 / 268 | 175 / 226 / 205 |
| alert p99, ms | 35.5 / 36.2 / 35.9 | 36.2 / 32.2 / 36.2 |
| ad hoc p99, ms | 68.5 / 71.3 / 72.7 | 63.9 / 63.9 / 69.9 |
| ad hoc p99.9, ms | 178 / 160 / 143 | 161 / 147 / 158 |
| slowest of 54 label lookups, ms | 24.1 / 17.2 / 30.0 | 16.3 / 18.4 / 38.5 |
| write acknowledgement p50, ms | 42.9 / 41.2 / 40.0 | 41.2 / 40.8 / 41.2 |
| write acknowledgement p99, ms | 75.7 / 73.4 / 75.7 | 89.6 / 83.6 / 152 |
| write acknowledgement p99.9, ms | 99.0 / 122 / 137 | 423 / 516 / 849 |
| slowest write acknowledgement, ms | 121 / 187 / 260 | 491 / 605 / 947 |
| cores | 8.91 / 8.41 / 8.55 | 8.40 / 8.40 / 8.60 |
| peak resident GB, mapped files included | 43.3 / 43.0 / 44.0 | 41.7 / 41.8 / 44.5 |
| disk bytes a sample, all copies and logs | 11.72 / 11.58 / 11.69 | 11.75 / 12.29 / 11.96 |
| loading the history, s | 211 / 174 / 191 | 123 / 110 / 132 |
| samples in the history, billions | 3.32 / 3.20 / 3.26 | 3.05 / 3.01 / 3.08 |
| the benchmark's own send delay p99, ms | 6.0 / 6.0 / 6.4 | 6.5 / 7.6 / 8.3 |
| CPU used in the whole run, history and benchmark included, s | 6,879 / 6,283 / 6,457 | 5,950 / 5,995 / 6,174 |
| CPU that the host withheld in the whole run, s | 224 / 12 / 22 | 111 / 16 / 7 |

Each run took 3.0 million samples a second. No timed query or write failed, and none of 1,499 checked answers differed.

Withheld CPU does not explain the slow writes: the worst run lost the least. Panels over all hosts also had a worse p99 in every run, though it rests on about six queries, and a sample took more disk.
The history loaded in about a third less time. So 2d82a9b0 was timed on a cluster about a minute younger, with fewer samples, and the figures for the disk and the whole run's CPU are not of equal work.
That may also change which background work falls in the timed part.

The 4% more cores of 9e2c2e3a did not show again. No run was profiled, so no difference is traced to a fix. Fixes after 2d82a9b0 are not timed.

## Rules

A group now saves each result before it writes it. A model that tested the fixes of rules ran 720,000 recorded series at 30 s, once, on a crowded machine.
A node's disk grew by about 3 MB a second, nearly all of it log, and peaked at 924 MB in 12 minutes. Under 4c8455b0 it had 133 MB after three. Gateways took 15 to 75% more memory.

## Up to cb7b3118

Only the three slow runs of 2d82a9b0 were timed across a cluster's age of 300 s, when several five-minute periods fall due. So cb7b3118 warmed up for 220 s, and 0.4.0 for 150 s. That made its clusters 11 to 54 s older, and its timed queries partly others.

| every run, in order | 0.4.0 | cb7b3118 |
|---|---|---|
| panel p99, ms | 753 / 36.2 / 34.1 | 32.5 / 30.9 / 29.4 |
| write acknowledgement p99, ms | 1,227 / 74.2 / 72.7 | 71.3 / 70.6 / 69.9 |
| cores | 11.19 / 8.96 / 8.22 | 8.27 / 8.18 / 7.92 |
| peak resident GB | 50.5 / 43.8 / 42.9 | 44.3 / 45.2 / 44.2 |
| CPU that the host withheld, s | 1,821 / 10 / 10 | 291 / 43 / 57 |

The rise of the writes' p99 did not show. Their p99.9 was not kept, so its rise is not settled.

## Up to 33aaff3f

**The writes' p99.9 was worse in every run of 33aaff3f than in any of 0.4.0. Its median rose from 168 to 682 ms.**
The medians of the write, panel, alert and ad hoc p99 and of the cores lie within 0.4.0's range. The host withheld much CPU from both, so that range is wide, and a moderate cost would not show.

Both builds ran the command at the top, with its 150 s of warm-up, and with `--json` added. They alternated as before, on the same kind of machine.

| every run, in order | 0.4.0 | 33aaff3f |
|---|---|---|
| panel p50, ms | 7.2 / 5.4 / 6.9 | 6.4 / 7.7 / 5.5 |
| panel p99, ms | 59.6 / 30.0 / 55.0 | 47.9 / 73.4 / 31.5 |
| whole dashboard p99, ms | 235 / 176 / 211 | 201 / 209 / 183 |
| first load p99, ms | 391 / 217 / 219 | 299 / 582 / 217 |
| alert p99, ms | 62.0 / 33.8 / 50.3 | 40.8 / 70.6 / 31.8 |
| ad hoc p99, ms | 116 / 62.0 / 88.7 | 77.2 / 106 / 62.6 |
| write acknowledgement p50, ms | 47.9 / 39.2 / 46.9 | 44.2 / 50.3 / 40.0 |
| write acknowledgement p99, ms | 122 / 71.3 / 104 | 102 / 284 / 87.8 |
| write acknowledgement p99.9, ms | 219 / 98.0 / 168 | 682 / 1,026 / 682 |
| slowest write acknowledgement, ms | 308 / 160 / 257 | 776 / 1,156 / 792 |
| the same without the worst 10 s, ms | 287 / 118 / 242 | 182 / 354 / 203 |
| the cluster's age in the timed part, s | 393–483 / 340–430 / 372–462 | 308–398 / 299–389 / 297–387 |
| its age in the worst 10 s, s | 443–453 / 400–410 / 442–452 | 308–318 / 309–319 / 307–317 |
| slowest live write request, untimed ones included, s | 6.8 / 4.9 / 8.4 | 3.4 / 12.4 / 10.3 |
| cores | 10.71 / 8.19 / 10.06 | 9.58 / 10.99 / 8.16 |
| peak resident GB, mapped files included | 46.5 / 43.6 / 45.1 | 43.2 / 44.1 / 44.1 |
| disk bytes a sample, all copies and logs | 11.96 / 11.57 / 11.33 | 11.85 / 11.69 / 12.00 |
| loading the history, s | 241 / 188 / 220 | 155 / 146 / 144 |
| the benchmark's own send delay p99, ms | 12.6 / 5.2 / 9.6 | 8.9 / 17.0 / 6.5 |
| CPU that the host withheld in the whole run, s | 390 / 63 / 241 | 183 / 326 / 236 |

Each run took 3.0 million samples a second. No timed query or write failed, and none of 1,486 checked answers differed.

In each run of 33aaff3f, the writes that took over 354 ms all fell due within 10 s, when the cluster was about 310 s old. That fits the guess that five-minute periods cause them.
0.4.0 loads the history more slowly, so with the same command it passed that age before its timed part. These runs therefore do not show whether 0.4.0 has the same stall, or the fixes brought it.
Timing both across that age would. No run was profiled.

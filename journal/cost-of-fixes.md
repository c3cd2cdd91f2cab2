# What the fixes after 0.4.0 cost

**At full load, three runs each show no cost of the fixes up to 115203b7.** They were timed together against 0.4.0 (4c8455b0). With later fixes, [up to 9e2c2e3a](#up-to-9e2c2e3a), there may be a small one.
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
The whole run's median CPU was 2% lower. No run was profiled, so no difference is traced to a fix. Fixes after 9e2c2e3a are not timed.

## Rules

A group now saves each result before it writes it. A model that tested the fixes of rules ran 720,000 recorded series at 30 s, once, on a crowded machine.
A node's disk grew by about 3 MB a second, nearly all of it log, and peaked at 924 MB in 12 minutes. Under 4c8455b0 it had 133 MB after three. Gateways took 15 to 75% more memory.

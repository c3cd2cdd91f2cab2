# What summaries and the cache each earn

Both exist to avoid reading raw samples again, so one of them might have been redundant.

## Method

`scripts/lanes.sh` at `eb5cdc3` ran four clusters of three nodes side by side, on a 32-core AMD EPYC virtual machine with
nothing else on it. Each had eight cores, shared with its benchmark. A frozen, empty plan gives no summaries, and the hidden
flag `--no-cache` turns the gateway's result cache off.

```sh
CORES=8 MEMORY=24GiB RUN="--scale 0.02 --queries 4000 --history 1h --warmup 120s --duration 60s --checks 100" \
  scripts/lanes.sh "1 frozen --no-cache" "1 frozen" "1 --no-cache" "1"
```

That is 240,000 series and about 3,250 timed panels. No request failed, and none of the 80 to 96 answers checked in each run
differed from Prometheus'. Placement was still the static spread of 32.

## Results

Each cell has seed 1, then seed 2, one run each. Waits are in ms. Cores include ingest.

| | panel p50 | panel p99 | whole dashboard p99 | alert p99 | ad hoc p99 | cores | resident GB |
|---|---|---|---|---|---|---|---|
| neither | 4.8, 7.2 | 166, 224 | 624, 317 | 16, 23 | 93, 46 | 0.85, 0.98 | 2.6, 2.3 |
| cache alone | 4.4, 5.9 | 70, 89 | 106, 123 | 11, 15 | 66, 47 | 0.64, 0.74 | 2.4, 1.9 |
| summaries alone | 4.6, 6.2 | 45, 102 | 91, 150 | 13, 14 | 74, 37 | 0.77, 0.99 | 3.1, 2.9 |
| both | 4.2, 5.8 | 25, 59 | 32, 41 | 11, 13 | 70, 28 | 0.70, 0.84 | 2.9, 2.6 |

Summaries answered 88% and 84% of panels where they were on.

- Either layer alone cuts the panel p99 to between a half and a quarter. Together they cut it by 6.6 and 3.8 times, and the
  whole dashboard's by 20 and 8 times. Neither is redundant.
- The median barely moves. The median panel is small enough for the exact path.
- The cache saves a quarter of the CPU and costs no memory that shows.
- **Summaries save no CPU at this size.** On top of the cache they cost 9 to 14% more, and 0.5 to 0.7 GB. They buy the tail.

## Limits of this measurement

A p99 rests on about 30 panels or three dashboard loads. The queries are five times as many per series as at full load, which
favours both layers. The widest query reads a fiftieth of what it would there, and there is only an hour of history, which
favours the exact path. The timed minute comes two minutes after a cold start, so it may include some warming.

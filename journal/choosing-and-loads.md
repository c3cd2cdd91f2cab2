# Choosing among replicas, and loading them

[replica-streams.md](replica-streams.md) says why every replica is stored. This entry is about the function that chooses, what that
did to backups and imports, and what pairs cost a dashboard.

## The function

The model is that of `internal/store/pair` at c0e3e5f, with the same seeds and draws. Its checks run without their allowances for a
doubtful interval, once everything has arrived. The counts are worlds, of 4,000, in which a scrape is doubled or hidden.

| rule | seeds 0 to 3,999 | the next three sets of 4,000 |
|---|---|---|
| 0.3.0, choosing as it writes (from an earlier trial) | 24 | not run |
| a first pure function of 60 lines (from the same trial) | 65 | not run |
| the interval from five gaps on each side | 23 | 15, 24, 14 |
| ten gaps before and five after | 22 | 14, 23, 13 |
| ten on each side | **17** | 13, 22, 10 |

Five gaps lose where both replicas miss every other scrape, since one side then looks like a longer interval. The wrong guess was that
looking further back would do, which would have let a series settle sooner. Nearly all the gain needs the later side too.
Sixteen of the 17 have a changed interval or missed scrapes. In none of the 16,000 worlds does a counter fall falsely, or a refuted failure show.

Choosing for a histogram's buckets together leaves no torn scrape in the first 4,000 worlds, and five in the next 12,000. That test leaves
out worlds with a deletion or five-minute scrapes. Counting any whole scrape within half an interval as the stand-in left three, but showed
a healthy standby at the start of a series, so it lost.

Two things cannot be had without a clock, and both are known issues:

- A standby's sample just after the first replica's last is either a scrape that is still on its way, or the end of both. It stays hidden.
- A standby's stale marker there is either its own failure, or the end of a target that died with the first replica. It is shown, since
  otherwise that series would never end.

The store skips the function for appends to a settled series, so that property is tested on random hostile streams. It was worth running
far beyond its default of 4,000 seeds: 500,000 found a third replica that still waited for a first which the second had given up on.
Two of 200,000 seeds still break it (53725 and 75347). Both have three replicas, of which one gives a histogram's buckets different
timestamps. There a shard's cached choice can differ from the function's for a scrape.

## Loads

A load used to decide which of its samples were another replica's. That took recorded sources, a pass for each replica and a second for
guesses, intervals read from `up`, and a stitcher so that no run had one sample. Now it sends each sample to its stream, and all that is gone.

- **The name travels as a label,** so the frame's layout stays. An earlier release would restore such a label as another series and count
  everything twice, so those frames have a new version, which it refuses.
- **0.3.0's frames of sources are skipped.** They hold hashes, from which no name comes back. So late samples that 0.3.0 imported under a
  name are now another stream than that replica's. In the stored fixture, where every second sample is late, 40 of 81 then show.
- **Two unnamed imports share a stream,** and both count. They cannot be told from one Prometheus and its late samples. What can be known
  is checked: if a pair writes the series, an import with no name is refused.

## Pairs in the benchmark

The second replica has its own queue, and scrapes up to 1.5 s earlier or later. Sending its copy after the first's acknowledgement would
have been simpler to check, but a standby would then never be ahead. The oracle does not use the function: it expects a's samples as far as
they go, and then b's.

```sh
tidemark-bench compare --tidemark bin/tidemark --scale 0.01 --queries 8000 --history 30m --warmup 40s --duration 45s --checks 150 --pairs a-down
```

The four loads ran side by side on a 32-core AMD EPYC, each with six cores for three nodes and two for the benchmark, three times.
A replica goes down as the timed part begins. No panel failed, and no checked answer differed.

| load | panel p99 at first, ms | cores | panel p99 at last, ms | cores |
|---|---|---|---|---|
| one sender | 17.9, 16.3, 18.6 | 0.60 | 20.3, 19.7, 17.7 | 0.62 |
| both up | 20.3, 19.9, 18.1 | 0.68 | 20.3, 20.1, 22.2 | 0.72 |
| b down | 20.3, 18.6, 26.9 | 0.64 | 17.0, 21.8, 19.2 | 0.66 |
| a down | 28.2, 29.1, 28.0 | 2.21 | 22.2, 21.0, 21.8 | 0.81 |

Reading was the expected risk, but the miss came from writing. For each of about twelve scrapes after a takeover, every series loaded
39 minutes of both streams and judged them, under the shard's lock. The write p99 rose from 213 to 731 ms. Two changes mended it, after
which it is 226 ms:

1. **A window ends ten samples away,** as well as 15 minutes. The model's counts did not change. By itself, in `BenchmarkPairs` on a busy
   machine and one run each, a sample of a pair with uneven timestamps went from 109 to 16 µs, and with one scrape in 20 missed from 24 to 9 µs.
   The slowest scrape of a takeover stayed at 20 µs a sample.
2. **A steady stream's next samples leave the interval of its earlier ones alone.** The standby's hidden past then settles the series at the
   takeover itself. This was not timed by itself.

A pair whose target sets uneven timestamps still never settles. A rule that takes such a stream to have missed nothing was considered and
not built: it would also hide real holes of a sender with much jitter. [delayed-markers.md](delayed-markers.md) takes up this, the standby's marker, the two seeds and 0.3.0's sources.

# What the fixes after 0.2.0 cost

Several fixes lie on the path of every write or query: a peer confirms each read, log entries carry a stamp, histograms are normalised, queries are charged before they run,
and `up` encrypts between its members. They were timed together, and none by itself.

Each build ran this with its own `tidemark-bench`, in turn, three times, on an otherwise idle machine with 32 cores:

```sh
taskset -c 24-31 bin/tidemark-bench compare --cpus 0-23 --tidemark bin/tidemark --scale 0.1 --seed 81 \
  --history 20m --warmup 60s --duration 40s --checks 20 --native-histograms
```

Medians, with the range of the three runs:

| | 0.2.0 | 59eae9f |
|---|---|---|
| cores | 0.85 (0.84 to 0.88) | 0.98 (0.98 to 1.01) |
| panel p50, ms | 4.4 (4.4 to 4.5) | 5.5 (5.3 to 5.7) |
| panel p99, ms | 15.2 (13.9 to 15.6) | 18.8 (15.9 to 19.4) |
| whole dashboard p99, ms | 23.6 (20.3 to 26.9) | 27.7 (23.6 to 28.2) |
| alert p99, ms | 10.7 (10.4 to 11.7) | 12.7 (12.5 to 13.7) |
| ad hoc p99, ms | 24.3 (20.5 to 24.6) | 22.7 (22.5 to 25.8) |
| write acknowledged p99, ms | 222 (222 to 224) | 228 (226 to 228) |
| peak resident MB | 5,435 (5,285 to 5,492) | 5,536 (5,403 to 5,559) |

No panel failed and no checked answer differed. The load has no pair and no OTLP, and nothing was timed on separate machines.

# What the fixes after 0.6.0 cost at full load

**Three runs each show no cost and no gain, up to 2777e330.** Each median below lies within the range of 0.6.0's runs. Those differ by 10% in cores and 19% in the panel p99, so a small change would not show.

Writes now ask for room, entries are applied under a guard against panics, and selections take the lock of the indexes' budget. All three lie on the path of every write or query.

## Method

0.6.0 (9d485930) and 2777e330 ran alternately, 0.6.0 first, on a new cluster each time and with no untimed run before them. Their `tidemark-bench` is the same, and nobody had tuned to the seed. These are all the runs that were made.
The machine was an otherwise idle AMD EPYC virtual machine with 32 cores and 128 GiB, which the benchmark shared. Its host had other tenants.

```sh
go build -o bin/ ./cmd/...   # in a checkout of each commit
bin/tidemark-bench compare --scale 1 --seed 48611 --history 5m --warmup 130s --duration 120s --tidemark bin/tidemark --dir runs --json run.json
```

## Figures

| every run, in order | 0.6.0 | 2777e330 |
|---|---|---|
| panel p50, ms | 5.0 / 4.9 / 5.3 | 5.1 / 4.9 / 5.0 |
| panel p99, ms | 33.8 / 33.5 / 40.0 | 33.8 / 36.6 / 35.2 |
| ad hoc p99, ms | 46.0 / 42.9 / 51.3 | 47.4 / 50.3 / 48.3 |
| alert p99, ms | 25.1 / 24.8 / 30.6 | 26.9 / 27.4 / 28.5 |
| write p99, ms | 81.1 / 77.2 / 87.0 | 77.2 / 81.9 / 82.7 |
| cores | 9.08 / 8.41 / 9.21 | 8.69 / 8.85 / 8.95 |
| peak resident memory, GB | 35.2 / 33.7 / 34.6 | 34.2 / 34.3 / 35.1 |
| slowest live write, with the untimed warm-up, s | 2.7 / 5.9 / 6.8 | 5.2 / 5.3 / 5.8 |
| failed requests; answers that differ | 0; 0 of 791 | 0; 0 of 783 |

## Not measured

This load has no pairs, late samples, stored rules, tenants or faults, and its nodes are far from their limit. So it says nothing of a write that waits for room, of indexes under pressure, or of the repairs. The estate and the miss storm were not run.

# The baseline

Later versions are measured against commit `bb37769525294e870adc8cb4b1b0a9d287347bde`, tagged `baseline`. It is the first whole
system, before any work on speed. Its data folders use formats that no later commit reads; nothing had been released.

```sh
taskset -c 16-31 bin/tidemark-bench compare --tidemark bin/tidemark --scale 0.1 --seed N --cpus 0-15 --warmup 2m --duration 2m
```

A tenth of full load (1.2 million series, 300,000 samples a second, 4,000 queries a minute, an hour of history), three nodes on 16
cores of an otherwise idle 32-core AMD EPYC virtual machine. One run for each seed.

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| panel p50, ms | 4.5 | 4.4 | 4.5 |
| panel p99, ms | 70.6 | 39.2 | 41.2 |
| whole dashboard p99, ms | 268 | 69.9 | 178 |
| first load p99, ms | 330 | 19.7 | 293 |
| ad hoc p99, ms | 41.2 | 51.8 | 77.2 |
| write acknowledgement p99, ms | 215 | 213 | 215 |
| panels from summaries | 86.7% | 88.6% | 89.9% |
| cores | 2.08 | 1.83 | 1.79 |
| peak resident memory, GB | 14.6 | 15.6 | 15.1 |
| disk bytes a sample, three copies | 6.97 | 7.26 | 7.38 |
| loading the history, s | 80 | 71 | 77 |
| answers that differ from Prometheus' engine | 0 of 249 | 0 of 286 | 0 of 263 |

Only about eight dashboards are opened in two minutes, so the first-load figure
is the slowest of a handful, and says mostly whether a fleet-wide one was among them.

An earlier run of seed 1, while the machine's load average was 30 to 40, had a panel p99 of 127 ms on 2.5 cores. Its slowest
queries were wide first loads on the exact path, and one wide join from summaries. Memory stood out more than either: 95% of it
was on the nodes, and it was above the 11 GB that we expected of VictoriaMetrics.

[Performance](figures-0.1.0.md#beside-the-baseline) has the latest alternating runs against it, and [the peers' entry](peers.md#superseded-figures) the earlier ones.

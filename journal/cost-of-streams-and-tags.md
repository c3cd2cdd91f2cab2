# What replicas' streams and tagged formats cost at full load

Streams, OTLP claims, tagged messages and the census all touch the paths of every sample or query. The fixes of 0.3.0 had cost more at full load than a tenth of it showed,
so we compared a1bf95fa with 0.3.0 at full load, alternately, on one 32-core machine. Both ran under a1bf95fa's benchmark:

```sh
tidemark-bench compare --scale 1 --seed 4108 --history 15m --warmup 150s --duration 90s --tidemark PROGRAM
```

| | 0.3.0 | a1bf95fa |
|---|---|---|
| panel p99, ms | 155, 103, 120 | 147, 118, failed |
| first load p99, ms | 901, 731, 643 | 593, 662, failed |
| ad hoc p99, ms | 257, 189, 178 | 250, 191, failed |
| failed panels | 0, 0, 0 | 0, 0, 1,302 |
| cores | 16.7, 16.2, 16.1 | 16.6, 16.2, 19.9 |
| peak resident GB | 72, 70, 70 | 72, 71, 78 |
| seconds that the machine's cores waited for their host | 353, 54, 10 | 7, 11, 1,330 |

No checked answer differed. Two runs show no cost. In the third the host withheld 1,330 core-seconds, which is the likely cause of its failures, but we did not repeat it.

The mended schedule of ad hoc queries gives this seed other queries, so these figures cannot be set beside earlier ones.
Exemplars and the delay of a pair's stale markers came after a1bf95fa, and are not in them.

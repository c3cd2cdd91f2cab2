# The cost of an OTLP sample

## The load

480 SDK-like processes each export 70 points, which are 231 samples: 50 counters, 10 gauges, 10 histograms with 14 bounds, and `target_info`. Bodies are gzipped protobuf.
A small request has one process, and a large one 120, as a collector's batch does. Each system shares four cores of a busy machine with its clients.
Tidemark has three nodes, keeps three copies and syncs before it replies. Prometheus and a single VictoriaMetrics keep one, and do not sync. The figures are the ranges of three alternating runs.

| | Prometheus | VictoriaMetrics | Tidemark before | after |
|---|---|---|---|---|
| large, 4 clients: million samples a second | 0.92-1.07 | 0.51-0.66 | 0.77-0.96 | 1.23-1.32 |
| CPU for a sample, µs | 3.6-4.0 | 6.3-7.2 | 3.7-4.7 | 2.5-2.8 |
| of which the gateway's | | | 2.6-3.3 | 1.3-1.5 |
| CPU for a series' first sample, µs | 12-16 | 90-100 | 51-86 | 40-51 |
| small, 16 clients: million samples a second | 0.58-0.85 | 0.77-1.10 | 0.18-0.24 | 0.21-0.25 |
| CPU for a sample, µs | 3.9-5.7 | 3.0-4.3 | 7.3-9.4 | 6.6-8.7 |
| of which the gateway's | | | 3.4-4.3 | 2.4-3.1 |
| small, 1 client: median ms | 0.9-1.1 | 1.3-1.5 | 2.7-5.2 | 3.3-4.1 |

## What was changed

On large requests, Prometheus' translator took 42% of the gateway's CPU. It built, sorted and packed each sample's labels, which the gateway then hashed to find a ref that it already had.

| option | verdict |
|---|---|
| keep the translator, and cache its output by each point's bytes | not built. It holds every series' labels in the gateway |
| **key a sample by what was sent, and build labels only on demand** | chosen. The naming is now our code, so a random test holds it to the translator, which still lays out exponential histograms |

Translated metric names are remembered too; they were 6%. And a new series no longer looks for the names that 0.3.0 gave it, in a cluster at level 3 that did not come straight from there.
That gives up ending the series of a 0.3.0 backup that is restored into a new cluster within five minutes. The three were not timed apart, but the last affects only first samples.

## What stands in the way

- **Small requests are the worst gap, and it remains:** a third of the peers' rate with 16 clients that each wait for their reply. A reply waits for a round and three synced logs.
  Nodes take 4.2 to 5.5 µs a sample there against 1.1 to 1.2 on large requests, so most of the CPU is spent for each entry, and none of that is OTLP's own.
- Decoding is now 42% of the gateway on large requests: 28% in OpenTelemetry's decoder, which allocates for each attribute, and 11% in the survey that guards it. Hashing attributes in the body's bytes would save most of that, at the price of a second decoder beside the one that JSON needs.
- Each new series asks its shards to end the other versions of its scope. That is a fifth of the gateway's CPU while series are new, and more entries for the nodes. Asking once for each metric and instance would need a new kind of claim.

# Tenants

Any read token read everything. In a trial, one team's growth dropped 476 of another's 500 new series, and its flood refused 84 of the other's 96 queries.

## Where the tenant goes

Only the last option was built. The others lost on reasoning.

| option | |
|---|---|
| a label, and a matcher in every selector | A small tenant's query walks indexes that hold every tenant's series of the metric. Stored data may already have `__tenant_id__`. Every tenant's `up` lands on the same shards. |
| a hidden label | Ends the collision only. |
| a prefix of the stored metric name | Placement, indexes, segments, metadata, exemplars, hints and summaries are all keyed by metric, so they separate with no new format. The default tenant has no prefix. |

A selector that names no metric gets a boundary matcher, and a pattern has its `^` anchors rewritten. At first those read every tenant's catalog pages; e8b8d472 ended that.
`a|b` is rewritten in PromQL to leaves of each tenant, rather than relabelled on nodes, so every leaf has one tenant and uses its summaries.

## Quotas

- Series are counted at one home gateway for each tenant. Allowances divided among nodes would change meaning as the cluster grows.
- Rates are token buckets that hear each other. An end-to-end test found a bug in the handling of a peer's first report.
- Retention hides samples. Periodic deletions would free disk, but would keep outdating summaries.

## Cost

BenchmarkTenants, on four cores of a crowded machine: 1,000 tenants of 2,000 series / one tenant with them all.

| | MB | cores | failed requests, of the 1,000 |
|---|---|---|---|
| first | 3422 / 2573 | 0.418 / 0.359 | 0 |
| later | 3367 / 2587, 3365 / 2638, 3464 / 2666 | 0.450 / 0.381, 0.436 / 0.371, 0.438 / 0.377 | 0 |
| three clusters on those cores | 4498 / 2676, 3965 / 2717, 3589 / 2656 | 0.496 / 0.381, 0.485 / 0.375, 0.469 / 0.373 | 6,190, 644, 0 |
| two cores | 16,400 / 3074 | 1.33 | 26,114 |

The collapse on two cores came in the first scrape, and was [fixed later](bugs/first-scrapes-collapse.md). Its profile shows the ordinary cost of defining series. A guess is that writes time out and define them again.
Three rounds on two cores with `--memory 3GiB` had 1,200 failures, and the members took 5.8 GB in all. In the first scrape a node spent 35% of its time on defining series and 18% on counting them for its limit. The nodes stayed saturated in the next two rounds, which were not profiled.

One tenant, before / after isolation and quotas: 2769 / 2676, 2642 / 2717, 2785 / 2656 MB, and 0.398 / 0.381, 0.373 / 0.375, 0.380 / 0.373 cores.
Before / after fair shares, medians of three: BenchmarkWrite 178 / 181 ns a sample, BenchmarkPanel/leaf/exact 1.64 / 1.80 ms. The old program's own runs differed by 29%, but the new one was slower in each pair, so this needs a quiet machine.

BenchmarkSmallTenant, one run, nodes' ms for a request alone / beside 2 million series: by name 0.18 / 0.22, nameless 3.19 / 3.86, labels 2.57 / 4.32.

## Fair shares

BenchmarkNeighbour, four runs each, the quiet tenant's figures.

| | without | with |
|---|---|---|
| flood of queries: failed queries | 6, 0, 0, 45 | none |
| its queries' p50 | 12.6 to 13.5 s | 19 to 28 ms |
| its queries' p99 | 18.5 to 25.4 s | 326 to 533 ms |
| its writes' p99 | 138 to 463 ms | 214 to 466 ms |
| flood of writes: writes' p99 | 905 to 2,014 ms | 378 to 462 ms |
| its queries' p99 | 767 to 1,148 ms | 403 to 600 ms |

Alone, the queries' p99 is 14 to 22 ms, so the target of at most double is missed by far. The flood's clients shared the cores, and HTTP and writes run outside the scheduler. How much each explains was not measured.

# The roofline of a query

The panel p99 rose from 135 to 178 ms between two runs, and nobody could say why: profiles show where cores go, and a slow panel is mostly
not using one. So every answer now carries its own breakdown, and the benchmark sums it up for the panels from the p99 on.

## Measuring one query

A stopwatch in the query's context gives each stage the time since the last lap, so the stages add up by construction. Replies overlap with each other
and with the gateway's work, so only the time for which the gateway was *blocked* is divided, by the last reply's own account of its waiting and working.
What is left is `network`. It includes whatever kept either process from running, which neither can see.

It is a header and not part of the body, so that the benchmark need not parse JSON and equal answers stay equal. The report keeps sums for bands
of waits 10% wide. Keeping each part's slowest queries would not do, since the p99 is known only after merging.

## Each stage

*Then* is CPU for each query in a profile of a8b5b9d at full load on 400 nodes, seed 29. The limits are estimates for the benchmark's mean query:
about 7,000 points in the answer, and 80 kB from the nodes.

| stage | what it cannot do without | limit, ms | then, ms |
|---|---|---|---|
| HTTP, parse, plan | two system calls, a wake-up and three hash look-ups | 0.05 | about 0.2 |
| frames, both ends | a write, a read and a wake-up each way, about 60 µs, for each node that holds matching series | 0.5 for 9 | about 3.4 for 17 |
| summary reads | 1 to 2 ns for each new step of each group on each shard, and the live edge of each series | 0.2 | 4.9 |
| exact reads, a sixth of queries | 3.5 ns a sample, or less by the ends of windows | 1 | 11.8 |
| merging | a hash and a cache miss, about 60 ns, for each group of each reply | 0.1 | 0.7 |
| JSON | 17 digits in about 15 ns | 0.1 | 0.31 |
| gzip | a checksum, and three stores a point | 0.05 | 0.36 |

The wait has other limits. A round trip between the machines is about 1 ms, and a query needs one. The client inflates 5 to 6 million points a
second, so a panel of 100,000 points takes 18 ms whatever the cluster does. Everything else in a p99 of 180 ms was waiting: a panel of one host, which
asked three nodes for almost nothing, had a median of 12 ms and a p99 of 101.

A panel that asks n nodes has the p99 of their 1 - 0.01/n quantile. That makes [fewer nodes](fewer-nodes.md) and
[a second replica for a late read](late-reads.md) count for more than any stage's CPU.

## What the breakdown showed first

On 12 nodes and four gateways of one crowded machine (`--scale 0.04 --queries 12000`, seed 29, f6e0015), the panels over 38 ms spent 8.5 ms in
the nodes' queues, 8.2 in `network`, 6.8 in the body, 6.6 before the handler, 4.4 at work on a node, 3.6 before a hedge and 2.9 waiting for another gateway's cache.
No stage dominated, and the gateway's own work was 5.5 ms.

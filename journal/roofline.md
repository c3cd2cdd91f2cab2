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

The wait has other limits. A round trip between the machines took about 4 ms under load, and a query needs two: from its client, and to the nodes. Large answers have [their own](#the-floor-that-large-answers-set).
Much of a p99 of 180 ms was waiting: a panel of one host, which
asked three nodes for almost nothing, had a median of 12 ms and a p99 of 101.

A panel that asks n nodes has the p99 of their 1 - 0.01/n quantile. That makes [fewer nodes](fewer-nodes.md) and
[a second replica for a late read](late-reads.md) count for more than any stage's CPU.

## What the breakdown showed first

On 12 nodes and four gateways of one crowded machine (`--scale 0.04 --queries 12000`, seed 29, f6e0015), the panels over 38 ms spent 8.5 ms in
the nodes' queues, 8.2 in `network`, 6.8 in the body, 6.6 before the handler, 4.4 at work on a node, 3.6 before a hedge and 2.9 waiting for another gateway's cache.
No stage dominated, and the gateway's own work was 5.5 ms.

On 400 nodes at 14ea265 the p99 was 126 ms. Half of the panels above it were of one service, with 113 ms between the first byte and the last. A third were
about all pods: 106 ms of work on a node, 6 MB of replies, and 43 ms on the gateway. Exact first loads waited 210 ms for a core.

## The floor that large answers set

I counted the points of each panel from the schedule at full load, for four minutes, with 70 minutes of history and the pods that are live at one moment.

| seed | points at the p99 | over 30,000 | over 60,000 | over 300,000 |
|---|---|---|---|---|
| 29 | 365,000 | 3.2% | 2.0% | 1.16% |
| 1 | 45,000 | 1.2% | 0.7% | 0.11% |
| 2 | 55,000 | 1.7% | 0.8% | 0.16% |
| 3 | 45,000 | 1.4% | 0.5% | 0.06% |

On seed 29 a popular dashboard draws a line for each of 1,514 pods, so **its p99 is the time to deliver 12 MB of JSON**, or 4 MB of gzip. These are the costs of a point
on real answers of rates and ratios, the best of twelve runs on one reserved core:

| stream | bytes | making it, ns | the benchmark's client, ns | Go's standard library, ns |
|---|---|---|---|---|
| ours | 11.3 | 33 to 40, after about 30 for the JSON | 82 to 101 | 126 to 129 |
| a library's level 1 | 10.2 to 11.7 | 185 to 214 | 172 to 187 | 254 to 290 |
| level 7 | 9.4 to 11.3 | 710 to 981 | 147 to 231 | 168 to 283 |
| stored, not compressed | 33 to 35 | about 10 | 2 | 3 |

An inflater takes one symbol at a time, and 17 digits are 17 symbols. Ours is already the quickest compressed stream to read. So such a panel takes the client 32 ms on this
machine, and more on the slower ones of the cluster, on top of two round trips. A p99 of 40 ms is below the floor on seed 29, and above it on the other three, where the client needs 4 to 5 ms.

| idea | why not |
|---|---|
| keep compressed pieces with the cache entry | A time is a reference to the series before, whose distance changes at every refresh. Pieces that stand alone need four more symbols a point, so the client, which is the slower side, would take a fifth longer. |
| encode on several cores | The reply is streamed, and one core is already ahead of the client. That proved wrong on the cluster, and it was [built later](gzip.md#several-cores). |
| fewer digits | It would not be Prometheus' answer. |
| send large answers stored, inside the gzip | It removes the client's time, and triples most of the bytes that leave a gateway. Users pay for those between zones, to save 30 ms on a panel that a browser needs far longer to draw. A client that prefers it can leave out `Accept-Encoding`. |

## The gateway's CPU

The aim was 1 ms a query. On 400 nodes it was 3.9 ms, and no part is a fifth of that:

| ms | |
|---|---|
| 1.1 | sending ten frames, receiving them and being woken |
| 0.7 | JSON and gzip, mostly of the one huge panel |
| 0.6 | finishing groups |
| 0.45 | HTTP |
| 0.3 | the collector |
| 0.25 each | what stands above the leaves; windows and splicing |

So it takes fewer frames to get near, and [those](fewer-nodes.md) need shards that can prove they hold nothing. What was done since is small. A refresh is encoded straight from the cache
entry, with no matrix between. Nodes are probed only when late, which was 4% of an overloaded gateway. Labels and columns were 63% of the live objects, and now lie in a few pieces for each
entry: `BenchmarkCollect` went from 25-30 ms to 22-23, and `BenchmarkExtend` from 1,527 allocations to 33. With 20,000 dashboards, parsed queries are 43% of the objects. Sharing their
compiled regular expressions would remove a quarter of those, and was not tried.

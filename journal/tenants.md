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

The collapse on two cores came in the first scrape. [It was fixed later](#new-series). Its profile shows the ordinary cost of defining series. A guess is that writes time out and define them again.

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

## An independent check of retention

Reading the first version found three ways to lose the grace or the samples: a retention that was lowered or raised during a deletion, and a clock that was behind.
`--retention 13m`, meant as months, also deleted after 13 minutes. One try to provoke the raise on real programs, with a paused node, did not hit the window.

Eight tenants with like names, such as `s.op`, `shop` and `*`, then wrote and read while three of them had samples deleted, during two moves and five kills. The bucket was restored afterwards.
No sample of another tenant or within retention was missing: in 1,624 answers over nine deletions before the deletion was recorded in the quota, and in 944 over eight after.

## Where a quiet tenant waited

The machine's load average was 40 to 80 for the figures below. Listing the requests in order, with `Server-Timing`, showed three separate waits.

1. **The p99 was always the first request.** With 99 requests the p99 is the slowest, and the first leaves as 3,000 clients connect.
2. **After that, a query alternated with the flood** turn by turn, took no helpers, and gave its core to the other nodes' processes after each turn.
3. **A flood of writes was let in whole**, up to the gateway's memory, and then stood in the nodes' queues, which are first come, first served.

For the second, a turn now goes to the least served tenant whatever its class, and an idle tenant saves up 50 ms, during which it gives way to nothing. That also took the gain out of `FromAlert`.
For the third, each tenant has a window of about 5,000 samples for each node. Only the scheduler acts in the flood of queries; the window was not run without it.

| three runs each, alternately; ms | before | after |
|---|---|---|
| alone: slowest query | 77, 30, 19 | 14, 38, 21 |
| flood of queries: median query | 33, 24, 22 | 9, 9, 8 |
| slowest after the first second | 107, 98, 109 | 21, 18, 27 |
| slowest | 567, 509, 344 | 441, 419, 176 |
| the flood's queries answered | 6,257, 6,645, 7,033 | 7,281, 7,649, 7,946 |
| flood of writes: slowest query | 442, 367, 300 | 69, 54, 72 |
| median write | 230, 241, 216 | 15, 13, 10 |
| slowest write | 512, 400, 407 | 118, 71, 61 |
| the flood's writes stored | 57,179, 55,575, 60,305 | 18,207, 18,194, 29,208 |

So the target of at most double holds for queries after a flood's first second, but for one run of writes, and is missed if that second counts. The flood of writes pays with half to two thirds of its rate.
In one later run at a load average of 280, the quiet tenant's median write took 386 ms, and the flood stored 2,417 writes. That is near the floor that the lease sets.

A window that follows the commit time lost on reasoning. A slow disk or a failover looks like congestion, and would throttle a large tenant when it must catch up.

### The first second is not mended

A second client in its own process saw it too, so it is not only the benchmark's client. The same stall is the p99 of established dashboards on a [saturated gateway](many-gateways.md#a-saturated-gateway).
There, on one core under `storm --kind site --rate 3000`, the gateway went from 256 to 8,048 descriptors in 3 s. Established queries waited 1 to 2 s before their handler began, and mostly under 0.15 s afterwards.
That backlog is in Go's run queue and the listener's, where admission cannot see it.

| tried | established p99, ms | a quiet tenant's slowest query |
|---|---|---|
| nothing | 813, 961, 1,726 | 182 |
| giving way before each `Accept` (d83145e5) | 1,704, 389, 1,053 | 218 |
| growing the table of descriptors beforehand, on a guess that its resizing stalls | 1,514 | 270 |

The probe shared a core with the generator, whose own delay was over a second then. Not tried: counting runnable goroutines as pressure, so that refusals begin before the connections pile up.

## New series

The collapse did not come back on two cores, but always on one. All first scrapes were let in, all timed out, and the nodes applied them anyway. The gateway learned no refs, so the next scrape defined everything again.
A gateway now has at most 16,384 new series for each node under way. A wait for room ends after 10 s of the 15, or else a queue would pass on only writes that are about to time out.

| BenchmarkTenants/many on one core, after a minute; three runs | before | after |
|---|---|---|
| writes stored | 340; twice `/metrics` did not answer | 3,607, 3,694, 3,632 |
| writes refused | 4,547 and rising | 819, 1,059, 1,036, and no more |
| queries refused | 465 | none |
| resident MB | 8,744, 9,536, 8,864 | 4,849, 4,812, 4,924 |

## One tenant pays nothing that shows

BenchmarkPanel/leaf/exact on one core, 20 runs of each in shuffled order: 2.27 ms before tenants (a62fe137), 2.22 before fair shares, 2.26 after, and 2.07 with the tree of budgets and others' changes.
The intervals are 7 to 15%, and no difference is significant. Tenants added 3 allocations to 1,052. The earlier 10% did not repeat.

## Retention deletes

The home gateway sends an ordinary deletion, at most daily, since each one makes that tenant's summaries warm up again. A floor for each tenant in the store would be gentler, but touches every merge, the bucket and the formats.
Shards now remember each tenant's last deletion, so that two tenants' deletions in a row outdate nothing of a third.

A reviewer found four faults in the first version (afc4cbc0) by reading it. The worst were that a retention could be raised during a deletion, and that `13m`, meant as months, left 13 minutes.
The quota now records a deletion before it begins, and a new retention deletes nothing for a day.

### Two attempts at one deletion

A second model then lost a sample on the real programs. Its first five tries missed, mostly because a gateway that is cut off from the controllers still gets the map from peers, and stops being the home.

1. The home gateway is cut off, and another begins the deletion.
2. The home returns, finds the deletion recorded, takes it up too, and is cut off again.
3. The other finishes. The retention is removed, and an old sample is written and acknowledged.
4. The home returns and deletes it. The shards' fence let it pass, since its call began after the other's deletion.

Now each attempt records an id, and only the latest one's success ends the deletion. Each counts as having begun before it was recorded.
So when the retention can change again, every shard has taken a deletion that came after all other attempts began, and bars them.
The same steps then kept the sample in two runs of two, and the stale attempt failed with "another deletion came first". The price is one more deletion after such an overlap.
Reading the quota again before each frame was not built: a frame could still arrive within its ticket's 3 s.

Random faults followed, on the mended build only: two runs of 6.5 minutes, one with a bucket, on 3 controllers, 4 nodes and 3 gateways.
Of twelve tenants with like names, six or seven kept lowering their retention, raising it during the deletion, and writing old samples again.
Gateways, nodes and the leader were killed, paused and cut off, and all were killed at once. 62 of the 63 faults came just as a gateway wrote a quota with a deletion under way.
There were 161 deletions, and 1,798 changes were refused during one. No sample of another tenant or within retention was missing in 1,218 answers. Wrong clocks were not tried.
These scripts are not in the project. Its tests of the two rules are `TestOnlyTheLatestAttemptEndsADeletion` and `TestADeletionPassesNoneThatCameAfterItWasDecidedOn`.

## The tree of budgets

`internal/budget` replaces four pools with a reserve, and gives the windows their fair queue. It did not remove a thousand lines: it added about 250, since each pool had been 10 to 40.

A gateway's writes, queries and answers could take 0.91 of `--memory`, and now 0.69. With uploads, backups and the caches the limits add up to 1.37, from 1.59.
To reach 1, the caches' half would have to give way to requests. Every fixed division that I worked out left a small gateway with full caches nothing for queries, so that all but the small ones would take turns.
A node's pools are not joined, and slow clients are still cut off in three places.

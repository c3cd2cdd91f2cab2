# A quiet tenant beside a flood, and panels beside a fleet-wide read

## The problem

A quiet tenant's p99 was about 20 times its normal beside another's flood. The target is three times. [The first attempt](tenants.md#fair-shares) had not measured where its requests wait.

## Method

`BenchmarkNeighbour`, with three nodes, a gateway and a controller on three cores, and all clients on a fourth, on a machine that others loaded. The quiet tenant sends ten a second of each of:
an ad hoc query over its 40,000 series, a small panel, a write of 2,000 samples, and a health check of the gateway and of a node. A health check needs only a core, so it shows the run queue.
Phases last 10 to 12 s, so **a p99 is the slowest or second slowest request**, and includes the flood's first second. Seed 1 was used for tuning, and 771 to 773 for the results.

## Where it waited

One run before any change, in ms. The stages are the means of the slowest tenth.

| flood | gateway's health, p50 | node's | ad hoc p50 | of the slow ones | panel p50 |
|---|---|---|---|---|---|
| none | 0.8 | 0.8 | 10 | | 3 |
| 1,500 clients write | 36 | 18 | 1,300 | 2,850 for a node's turns, 260 for the gateway's, 110 on the way | 273 |
| 96 send a backlog | 1.9 | 9 | 490 | 1,560 for a node's turns, 39 on the way | 73 |
| 3,000 query | 0.9 | 0.7 | 30 | 94 for a node's turns, 33 for the gateway's | 3.6 |

So it was the cores, and hardly the frames. I did not separate the log's and the shards' locks, which `node_work` includes: it rose from 5 to 230 and 310 ms. Writes take no turns, and a query gives way to them after each 0.4 ms.
**A health check is slow beside writes, and not beside queries.** That made an empty request a gauge of just the work that the scheduler cannot order.

## Writes

The rule: while a gateway serves several tenants, each may have the same bytes of writes under way, and that limit follows how long empty reads of the nodes wait ([the details](../docs/internals/tenants.md#the-write-limit)).

| option | verdict |
|---|---|
| Apply writes in turns, by tenant | Not built. A shard's log has all tenants' samples in one order |
| A fixed limit | Not built. What a steady tenant needs grows with the tick and the disks' latency |
| The backlog's pace, for all writes | Not built. It learns a usual latency, so a failover would throttle live writes, and it needs established queries to watch |
| Refuse the excess | Not built. A refusal costs a sender its back-off, and waiting unread costs the gateway a goroutine |
| **A limit that follows probes** | Kept |

In ms, p50/p90/p99, three alternate runs. The older build is main of ten minutes earlier. The newer has the changes for queries too, which have no other tenant's queries to pass in these floods.

| flood | request | before | after |
|---|---|---|---|
| none | ad hoc | 10/13/24, 10/16/26, 11/16/29 | 11/17/23, 11/16/24, 10/12/19 |
| | panel | 3/5/10, 3/6/14, 3/5/17 | 4/7/12, 3/6/8, 3/5/9 |
| | write | 23/34/38, 26/35/55, 23/34/40 | 28/47/111, 26/35/41, 21/34/59 |
| live writes | ad hoc | 482/1,501/1,932, 396/909/1,419, 464/1,110/2,106 | 22/45/91, 21/42/67, 17/33/52 |
| | panel | 116/399/605, 116/302/499, 173/396/570 | 6/16/47, 6/17/42, 4/13/28 |
| | write | 368/652/1,105, 363/663/988, 322/530/806 | 37/50/75, 35/53/106, 33/48/58 |
| | the flood's requests a second | 955, 1,032, 1,298 | 350, 413, 350 |
| a backlog | ad hoc | 203/647/1,247, 377/991/1,409, 208/761/1,115 | 46/117/204, 33/87/327, 17/41/179 |
| | panel | 45/128/414, 89/223/342, 50/142/264 | 12/40/71, 10/27/111, 3/15/69 |
| | write | 117/203/505, 123/201/334, 115/199/270 | 56/85/217, 44/75/280, 34/48/104 |
| | the flood's requests a second | 688, 698, 716 | 479, 440, 473 |

**So the queries' p99 still misses three times:** it is 2.7 to 5 times beside live writes, and 6 to 14 beside a backlog. I did not find out why a backlog is worse. Its first requests define series, and so cost more for each byte.
A lone tenant's flood had 1,124 requests a second, against 1,032 before (one run).

**The price is the flood's rate:** a third of what it had with live writes, and two thirds with a backlog. Small rounds cost more for each sample, and wait for the tick.

**Wrong guess: that jitter is all or nothing.** The first build learned that a delay is not the writes' only after five cuts running at the least limit. In a simulation with a third of the probes late for another reason,
cuts and rises cancelled out just above that, and a steady tenant fell seconds behind. Letting the tolerance fade with time brought that back again and again. It now rises after five cuts near the least, and falls only on evidence.
The backlog's p99 was 114 in the one run before that change, so it may have cost some protection. This has not run on separate machines, whose jitter is the main risk.

## Queries

Each step is one run of seed 1, of 8 to 15 s, so only large differences count.

| build | ad hoc p50/p90/p99 | panel p99 | |
|---|---|---|---|
| before | 41/92/367 | 73 | the slowest came in the flood's first second, before its work began to rest |
| credit for an idle tenant, helpers on the flood's cores, and rests at once | 27/112/902 | 214 | **worse.** Credit grew only as others worked, so the flood arrived with 200 ms of it and the quiet tenant with none |
| credit grows with idle time | 23/78/251 | 116 | the slowest now came with the gateway's collections, whose marking took 75 to 330 ms |
| and a quarter as many open queries beside other tenants | 19/49/107 | 64 | |

All of it, in three alternate runs:

| request | before | after |
|---|---|---|
| ad hoc | 79/356/898, 51/193/732, 46/141/550 | 16/42/125, 17/34/97, 28/69/234 |
| panel | 14/93/477, 7/21/128, 11/32/273 | 5/18/86, 5/15/44, 8/18/140 |
| write | 32/60/370, 26/45/119, 27/44/171 | 23/36/56, 27/40/66, 27/43/111 |
| the flood's answers a second | 16, 25, 30 | 47, 22, 17 |

**That is 4 to 16 times the normal p99, and misses too.** These floods came straight after the load, with no calm phase. In one pair of runs with six times as many series in each of the flood's queries, the panel's p99 was 45 before and 72 after.

What is left is the gateway. Refusing 3,000 queries a second takes about a core, a fifth of it to parse them. Half of that compiles the tenant's boundary matcher anew for each query. The garbage brings collections that every request has to help with.
Refusing a flood's texts before they are parsed, when it is the nodes that are behind, was not built. Nor was a flood of established panels tried: classes share the cores before tenants do, so a quiet tenant's ad hoc query would get a ninth.

## Fleet-wide reads

The slice `pods` (2.1 million series, 102,000 pods, seed 4417) on the same cores, under live writes. One wide read ran over and over for 6 s, beside 40 established panels and 40 rules a second. One run, in ms.

| beside | it took | panel p50, p99 | rule p50, p99 |
|---|---|---|---|
| nothing | | 2.3, 13 | 2.4, 7.5 |
| `count({__name__=~".+"})` | 30 to 60 | 2.6, 8.7 | 2.5, 9.4 |
| `quantile` of all containers' CPU | 50 to 100 | 2.6, 8.9 | 2.6, 8.0 |
| that CPU joined with the pods' owners | 350 to 520 | 3.0, 14 | 3.3, 13 |
| the values of `pod`, before | 970 to 2,400 | **15, 87** | **12, 327** |
| those in steps, after a restart and with no writes | 880 to 2,400 | 2.9, 11 | 2.8, 12 |
| `cardinality` | 5,300 | 2.4, 8.2 | 2.4, 10 |

Listing values held a shard's lock and a core for the whole shard. With no writes, as in the row after it, that had given p99s of 66 and 96. It now reads 512 series at a time. A last pass under the lock makes the answer whole, and reads no value that has been seen.
The slice has no histogram, so a quantile over the largest was not tried.

## Cardinality

A node built each series' labels, and looked each pair up by its text. It now counts siblings by base and variant, then pairs by their offsets, and reads text once for each different pair.

| | by labels | by numbers |
|---|---|---|
| `BenchmarkCardinality`, 55 series for each pair: ns a series, three runs | 937, 1,032, 1,598 | 105, 128, 155 |
| the slice, with 2.4 series for each pair: s, and the nodes' CPU s, one run after a restart | 11.2, 33 | 5.9, 16 |

The floor is, by estimate, a read of each series' record, about 20 ns, and a cache miss for each different pair. **The slice is far from it,** since it has all the estate's 870,000 pairs and a fiftieth of its series. Each worker of each node meets most pairs,
and pays a miss in its table, one for the text and a hash. Memory was short there too, so they were counted and shrunk several times. One table for a node's workers would end that, and was not built. The estate itself was not measured.

Near the series limit the count got 422. It shrank at three eighths of the memory for reads, but a query may then have far less, and it looked only between shards. It also never ended early when its client left.

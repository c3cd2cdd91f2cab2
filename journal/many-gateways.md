# Many gateways at ten times the queries

Local runs had four cores of a machine whose load average was 20 to 90. They are single runs unless a row has several figures. The runs on 400 nodes are [these](headroom-runs.md).

## What further gateways cost

`--scale 0.01 --queries 40000 --seed 7` on three nodes, 38 s after two minutes of warm-up, before this work. Each figure includes the gateways' writes and idle work.

| gateways | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| gateways' CPU, ms a query | 0.58 | 0.75 | 0.95 | 1.36 | 1.50 |
| nodes' | 0.90 | 0.99 | 1.06 | 1.10 | 1.11 |
| frames to nodes | 1.33 | 1.33 | 1.36 | 1.39 | 1.45 |
| all frames into gateways | 1.40 | 1.60 | 1.81 | 2.05 | 2.39 |
| kB into gateways | 4.8 | 5.2 | 5.7 | 6.4 | 7.3 |
| cache misses a query | 0.26 | 0.26 | 0.27 | 0.30 | 0.33 |
| cached results in all, MB | 109 | 179 | 283 | 380 | 476 |

Afterwards one gateway took 0.57 ms and two 0.74. The other columns were not repeated. **So the cost still grows with their number.** The nodes notice little.
By the profiles, the gateways' growth is wake-ups, parsing, the exchange and each process' own plan. Here each of 16 gets only 42 queries a second.

| change | by itself |
|---|---|
| Copies leave a full cache before the entries that are at home (b974a03d) | With eight gateways of 256 MiB, side by side: misses from 0.286 to 0.257 a query, and fetches that found nothing from 0.086 to 0.050. The same CPU. On 400 nodes the caches held 2.4 GB each, near their limit |
| A split is kept for 40 s, and what is known of its text for longer (678cc9c9) | Splits were 53% of a gateway's objects on 400 nodes. Side by side after 12 minutes: 1.02 ms a query for both, and a tenth less resident memory. Marking fell from 12 to 9% of the CPU, and parsing rose from 3 to 7%. I had expected less CPU |
| A home is waited for while it answers probes (055451b2) | On 400 nodes a quarter of the delegated queries timed out, mostly on slow nodes by the logs, and ran twice. Tested only on a fake clock |

I did not build forwarding of every panel to its home. It adds a round trip to each query, where the exchange now adds 0.2 to 0.3.

## Where a query's time goes

Eight gateways at 6,700 queries a second, before this work, took 2.5 ms a query while profiled. The floors are estimates from the cost of the bare calls and loops.

| part | share | floor, ms |
|---|---|---|
| marking, sweeping, allocating and joining huge pages | 22% | near 0 |
| merging and evaluating | about 15% | 0.05 |
| JSON and gzip | 12% | 0.04 |
| frames | about 12% | 0.15 |
| Go's scheduler | 9% | in frames and HTTP |
| HTTP | about 9% | 0.06 |
| writes | 8% | |
| parsing | 2% | near 0 |

That is about seven times the floor. Encoding is the only large part in one place.

| change | by itself |
|---|---|
| One write for each part of an answer (69ef0f21) | 1.6 MB of JSON takes 13 writes, where it took 25, or 37 with TLS. Its effect on waits was not measured |
| JSON of eight points at a time, with AVX-512 (bd263baf) | Rates from 16.1 to 17.1 ns a point to 8.0 to 8.7. Whole numbers are the same. From 16 to 11 on 1,625 answers of the benchmark |
| The compressor starts on the next point early | About 5% of its time. I had taken it to be bound by latency, and expected half |
| It stops looking for endings while none match | About a further tenth, for 0.5% more bytes, on the answers that it was tuned to. Never looking saves a third, for 6% more bytes |

| not kept | why |
|---|---|
| Keeping an answer's compressed bytes | By the schedule, 21 to 27% of the points repeat an earlier request to the same one of eight gateways, and 14 to 20% with 16. That is 3% of the CPU at best. Not built |
| Four bits for every digit, to spare the client's inflater its branches | 3% more bytes, and neither inflater was clearly faster. Not committed |
| Shorter tails for selectors with no late series | A refresh reads 21 steps where about 4 are new. But costly selectors nearly always have a late series. Not built |

## A saturated gateway

The gateway had one core. `storm --kind site --scale 0.002` flooded it for 40 s, and a second generator sent 100 established queries a second. With one generator, its own stalls were the p99.
An eighth of that flood says that it is rules. The later rows include others' changes.

| 3,000 a second; seeds 21, 22, 23 | established p99, ms | rules' | writes' | flood answered a second |
|---|---|---|---|---|
| before (03f72b26) | 93, 947, 60 | 361, 643, 118 | 279, 824, 357 | 1,251, 1,388, 1,607 |
| [turns and screening](bugs/saturated-gateway.md), with no rests (055451b2) | 516, 472, 423 | 1,089, 808, 1,006 | 784, 491, 643 | 1,921, 2,009, 1,840 |
| **with rests again, and huge pages joined more slowly** | 242, 180, 605 | 257, 411, 689 | 195, 195, 472 | 1,023, 1,765, 1,387 |

**That shows no gain.** No established panel or rule failed in any of them. At 5,000 a second, turns and screening alone took failed rules from 125 of 481 to none, and the seconds with a panel over 100 ms from 16 to 5.
The p99 stayed above 2 s, and an earlier run of the same build with one generator failed 50 rules.

I had removed the rests because one gateway on 400 nodes had a backlog while it used 2 of 8 cores. But its machine was probably full, and the rests are the slack that a collection needs.
A trace shows what is left. Marking takes over a quarter of the core, sweeping follows, and reading and refusing requests cannot be put behind anything. Joining huge pages took two thirds of the core for 0.8 s.

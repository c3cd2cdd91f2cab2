# Where the estate's time goes

## The question for separate machines

The whole estate does not fit on one machine: 300 million copies of series take over 100 GB. Slices show single costs, but not their shares, nor which node is last.
So: on nine nodes of eight cores, where do the time and the memory go while the estate loads, serves, and loses a zone?

## Method

Nine nodes in three zones with `--memory 26GiB`, three gateways that each shared a machine with a controller, and two senders. All were virtual AMD EPYC
machines of eight cores and 32 GiB, with a round trip of 2 ms and the secret on. Other guests took 0 to 11% of their cores, and the network's tunnel up to 0.35 of a core.
The load was `tidemark-bench run --workload estate --scale 1 --seed 8821 --history 1h`, in two parts. Each machine's counters were read every 5 s, and each
member's `/metrics` every 15. These are single runs.

The limits are arithmetic. A new series costs 1.4 µs a copy, for a hash and three cache misses. A sample costs 120 ns on a gateway and 70 on each copy.
The queries' floor is under one core, from 0.1 ms a request, 0.25 µs a series and 12 ns a sample. A write needs two round trips and a sync of 3 ms.

## Before: the estate does not hold

The build is "docs: list a move that was cancelled just after a node's recovery", with a series charged 400 bytes in place of 1,500, or the nodes would have refused half of them.
Waits are the gateways' own, from histograms whose buckets double. The run was ended early, so no answer was checked.

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define 110 million series, with 20 minutes of samples | 210 s | 18 s on 72 cores | half of the series at 95 s, 90% at 185 s; the nodes within 5% of each other | 35% computing, disk busy 4%, 20 MB/s sent; **about 60% idle** | None was. Requests waited in the gateways for rounds of 185 ms, of which the log took 3 |
| the next 38 minutes | 230 s | 23 s | the two senders ended 21 s apart | over the whole load: 42% computing, disk 7%; half idle | The same wait. The later sender had 5% more samples |
| live writes alone | **58 cores**: 50 on nodes, 8.6 on gateways | 1.1 cores | a write: 420 ms typical, 1,000 at p99; limit 7 | 77% computing, disk 14%, 115 MB/s received | The nodes' cores. The busiest had 6.2 in use, the idlest 4.9 |
| with 2,000 queries a second | **65 cores**, 193 GB anonymous | 2 cores, 25 GB | an instant query: 26 ms, 230 at p99. A range: 27 ms, 1,100 at p99; **8% got 503** | 86% computing, disk 13% | They waited for a core. Writes and checkpoints had 64% of the nodes' CPU |
| three nodes of 38 million series start after a kill | 49 s | 8 s | 43, 48 and 49 s | 70 to 89% computing, disk 3% | Each replayed 3.8 to 4.6 GB of log |

**The machines were busy, and with the wrong thing.** Each gateway's table was full at 67 million series, so 1.6 million series a second were sent with their labels again.
That made 277 bytes a sample between members, and 150 to 220 MB/s of disk on each node.

| share of the nodes' CPU | writes alone | with queries |
|---|---|---|
| applying writes, over half of it defining known series again | 47% | 32% |
| checking those definitions before the log | 12% | 8% |
| checkpoints and merges | 24% | 24% |
| serving reads | | 16% |
| of all work: walking summaries' members; building labels for patterns; evaluating samples | | 6%; 6%; 3% |

**Wrong guess.** An earlier trial on 30 machines took 6.9 cores for the writes, and we expected about twice that. We had planned for queries to be the largest cost. They and their summaries were under a third.

## The second question

The gateways' tables are gone, a series is smaller, and patterns and summaries have indexes. Does the estate hold on the same nine machines now, and what is the largest cost?

The build is "engine: keep a join on the gateway if the shards would merge few groups". The senders kept three times as many requests of history in flight. After four
minutes of warm-up, 14 were timed. In the fourth, one zone's nodes were killed, and they started again a minute later. Other guests took up to 25% of a machine.
Waits with queries are the senders', from when each request was due. None of 581 checked answers differed, and one query of 1.7 million failed.

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define 104 million series, with 20 minutes of samples | 180 s | 18 s | half of the series at 80 s, 90% at 155 s | 43 to 67% computing, disk 7%, 35 MB/s sent; the rest idle | One team had 40 million series, and another 30. A node applies a batch at the pace of its slowest shard |
| the next 40 minutes | 180 s | 24 s | the two senders ended 5 s apart | not read | |
| live writes alone | **14 cores**: 10.2 and 3.9; 20 bytes a sample between members | 1.1 cores | a write in the gateway: 48 ms, and 145 at p99 | 17% computing, disk 7% | A request waits for every shard, and a sweep held a large shard's lock for 100 to 150 ms |
| with 2,000 queries a second | **23 to 27 cores**; 93 to 99 GB anonymous, 31 to 35 of mapped files | 2 cores, 25 GB | a panel: 20 ms, and 55 to 94 at p99. A rule's p99: 40 to 86. A write's: 160 to 250 | 29% computing, disk 10% | A panel asked 4.4 nodes, and spent a mean of 8 ms in the network |
| a zone is killed | writes stopped for about 13 s, and a panel's p99 was 3.3 s in that minute | the 3 s of a lease | | | **New primaries were reading 35 million keys** from their stores |
| its nodes start | 39 s | 7 s | 30, 36 and 39 s | | 3.5 to 4.2 GB of log, and then 5 s for saved summaries |
| they take their shards back | senders fell 51 s behind | 0 | | | They read the keys only once they led, at 0.35 million a second |

Writes were now two thirds of all CPU. On the nodes, applying took 23%, checkpoints and merges 15%, system calls 11%, serving reads 13%, summaries 8% and the collector 7%.

**Wrong guess.** Reading the keys at a change of primary had cost little with a few million series on one machine. At full size it made a planned return worse than the failure.

## The third question

Does the estate hold on six machines, and does a lost zone still stop the writes?

The build is "host: retire a full node's ended series in waves", on six nodes and otherwise as before. **These machines were worse:** some had older processors, and other guests took up to 58% of a
gateway's cores, 41% of a node's and 28% of a sender's. So this run cannot be set against the last for CPU or waits. No query of 1.56 million failed, and none of 574 checked answers differed.
The run ended eight minutes after the nodes were back, and not ten.

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define 103 million series, with 20 minutes of samples | 235 s | 27 s on 48 cores | half of the series at 95 s, 90% at 195 s | 33 to 53% computing, disk 8%, up to 41% taken by other guests | The node that lost 41% was dropped from its shards again and again |
| the next 40 minutes | 565 s | 36 s | the two senders ended 43 s apart | 45 to 62% computing, disk 10%; about a third idle | A round took 690 ms, and the log 2 of them. Each waits for the slowest shard of the slowest node |
| live writes alone, just after that load | 17.5 cores: 13.7 and 3.8; 22 bytes a sample between members | 1.1 cores | a write in the gateway: 103 ms, and 450 at p99 | 33% computing, disk 17% | Checkpoints and merges had a third of the nodes' CPU |
| with 2,000 queries a second | **25.5 cores**; 91 GB anonymous and 45 of mapped files | 2 cores, 25 GB | a panel: 22 to 27 ms, and 81 to 166 at p99. A rule's p99: 61 to 140. A write's: 230 to 320 | 47% computing, disk 15% | Over the whole run, a mean panel spent 10.5 ms working on a node, 1.3 waiting for its cores, 11.5 in the network and 15.5 outside the gateway's handler |
| a zone is killed | a write's p99 was 5.2 s in that minute, and a panel's 0.41 | 3 s | | | The lease, and then the keys |
| its nodes start, with 49 and 55 million series | 56 s | 11 s | 45 and 56 s | | 2.2 and 2.6 GB of log took 35 and 43 s, and saved summaries 9 and 13 |
| they rejoin | senders fell up to 18 s behind, on and off for four minutes; a panel's p99 reached 0.65 s | 0 | | | One was dropped from some shards six times, and then 49 shards moved to the other. [The cause](rejoining.md) was traced later |

## The fourth question

A node's shards no longer wait for each other, a checkpoint copies in pieces, and a read is confirmed in the same round trip. On nine nodes, what are the locks, the garbage and the cores spent on now?

The build is that of "split: read only the labels that a join needs of its info side", or minutes later. The seed was new, 3307. **The history was 20 minutes and not an hour, and four minutes were timed, with no fault.**
Other guests took up to 31% of a machine. No query of 480,000 failed, and none of 454 checked answers differed.

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define 100 million series, with 20 minutes of samples | 152 s | 18 s | half of the series at 87 s, 90% at 135 s; the senders ended 6 s apart | 41% computing, up to 44% taken by other guests, disk 14%, 26 MB/s sent | Every request waits for the machine that loses most to other guests |
| live writes alone | **12.2 cores**: 9.0 and 3.2; 17 bytes a sample between members | 1.1 cores | | 15% computing, disk 10% | |
| with 2,000 queries a second | **17.0 cores, 99 GB** at the peak, mapped files included | 2 cores, 25 GB | a panel: 12 and 16 ms on the two senders, and 72 and 90 at p99. A rule's p99: 56 and 71. A write: 61 and 68, and 690 and 780 at p99 | 20% computing, disk 11% | Of a slow panel's 90 ms, 75 lay between machines and 7 were work on a node. Two single syncs of 1.3 and 2 s set the writes' p99 |

Applying samples was 49% of the nodes' CPU for ingest, and checkpoints 5%. **Wrong guess:** we expected locks to explain the panels' tail. All nodes together waited for locks for 12 s in 180.

## The fifth question

At five times the queries, with a rollout and a backlog, does the estate on six machines lose a zone and take it back with no failed query, and with senders under 10 s behind?

The build is that of "docs: describe the budget of memory, and the larger series limit", or minutes later, with five gateways, three senders, seed 6113 and 20 minutes of history. The load was
`--queries 600000 --rollout --backlog 2m`. Two minutes into the timed part one zone was killed, and it started again a minute later. The build had a bug that left some repeated wide reads waiting until their timeout.
None of 488 checked answers differed. We gave the machines back before we saw that the senders' reports had been too large to fetch, so waits by the minute are the gateways' own.

| phase | took | limit | half, 90%, all | the nodes' machines, until 90% | why the last was last |
|---|---|---|---|---|---|
| define 100 million series, with 20 minutes of samples | **107 s** | 27 s | half of the series at 48 s, 90% at 92 s; the senders ended 3 s apart | 55 to 87% computing, disk 13%, 55 MB/s sent; other guests took under 7% | One node had a tenth more series and slower cores, and was 87% busy |
| live writes alone | **9.7 cores**: 6.8 and 2.8; 17 bytes a sample | 1.1 cores | a write in the gateway: 43 ms, and 120 at p99 | 17% computing, disk 9% | The tick, and then the slowest of six syncs, whose p99 was 14 ms |
| with 10,000 queries a second, and a third of the senders silent | 31 cores: 19.4 and 11.8 | about 5 | in the gateway, an instant: 3.8 ms, and 29 at p99. A range: 6.1 and 46 | 50% computing, disk 9% | |
| the rollout and the backlog begin | nodes went to 5 or 6 cores each, and 3% of queries were refused | | a range's p99: 4 s, and then 14 | | [Reads that waited for a lock held their turns](the-peak.md) |
| a zone is lost and returns | **12 to 15% of all queries of the 13 minutes failed, and senders fell 190 s behind** | none | its nodes of 55 million series started in 20 and 25 s, and all shards were whole 65 s after the start | | The survivors were three quarters busy before the fault, so this was overload. Writes got 2 million samples a second of 3.4 |

**This was a harder test than we meant.** The nodes were half busy before the rollout and the backlog, and not with them. So it does not show whether a half-busy cluster survives the loss of a zone.

**The machines' own waits.** Beside the load, a program that only echoes 200 bytes ran between the same machines. One hop took 2 to 10 ms at the median, and 9 to 41 at p99. A panel makes two hops, and waits for the slowest of three nodes.

## The sixth question

The estate met its budget of cores and memory in a run with 20 minutes of history and four timed. Does it on nine nodes with an hour of history, for ten minutes?

The build was 34294d4d and the seed new, 6829. Other guests took up to 8% of a node's machine and 17% of a gateway's, over the timed part. This is one run, with no fault.
**It does, narrowly.** No query of 1.2 million failed, none of 529 checked answers differed, and senders were at most 0.9 s behind.

| phase | took | limit | half, 90%, all | the nodes' machines | why the last was last |
|---|---|---|---|---|---|
| define 100 million series, with 20 minutes of samples | 74 and 94 s, on the two senders | 18 s | not read | 62 to 90% computing | The later sender lost 21% of its cores |
| the rest of the hour | 128 and 148 s | 24 s | | not read | |
| live writes alone, from a minute after that load | **11.5 cores**: 8.9 and 2.6; 17.7 bytes a sample between members | 1.1 cores | | | |
| with 2,000 queries a second | **17.5 cores**: 12.6 and 4.8; **118 GB** at the peak, of which 87 are anonymous | 2 cores, 25 GB | p50 and p99, ms. A panel: 10.5 and 57. A rule: 8.1 and 45. Ad hoc: 14 and 106. A write: 48 and 105 | 17 to 28% computing, disk 8% | A slow panel spent 26 ms outside the gateway's handler, 23 between gateway and nodes, and 6 working on a node |

Minute by minute, the panel p99 was 42 to 51 ms in eight and 77 and 85 in two. The shards' files took 69 GB for 16 billion samples, and each log 2.9 to 4.2 GB.

## What stands in the way

| must | the sixth run | what the measurements blame |
|---|---|---|
| 18 cores; 120 GB | 17.5; 118 | Met. Mapped files grow with the history, so a longer one would pass 120 GB, which the kernel can take back |
| 6 cores for ingest | 11.5, and 9.7 at best in an earlier run | A gateway takes 830 ns a sample, of which decompressing and hashing 490 bytes of labels are a third. A copy takes 670 ns, half of it in applying |
| 12 bytes a sample | 17.7 | A key takes 4 bytes on the first hop. [Ideal coding gives 12.8](gateway-path.md) |
| a panel's p99 of 40 ms, a rule's of 30 | 57 and 45 | A bare echo's p99 is 9 to 41 ms for each hop on these machines. Asking a second copy early might hide that, and was not tried |
| a write's p99 of 100 ms | 105 | A request waits for all nodes' syncs, so one slow disk anywhere sets it |
| no failed query when a zone is lost at the peak | [none on nine nodes, and 0.05% on six](the-peak.md#a-third-question) | On six, the zone's return fills the cores |
| a first scrape at full speed | five times the limit | On quiet machines the nodes' cores. On others, the machine that loses most to other guests |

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

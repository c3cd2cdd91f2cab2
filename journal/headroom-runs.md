# Headroom: the runs on separate machines

The method is in [docs/scale.md](../docs/scale.md).

## The first run: the question

Tiles, whole sources and widening have only run on one machine, with at most 48 nodes. A quarter of the size has held before what the whole did not. So:

1. What do 400 nodes in three zones take for ingest alone, for full load and for ten times the queries, and where do the cores and the tail go?
2. Does a new cluster survive its first load, when a simulation gives its fullest node seven times the mean?
3. Does widening, which buys balance with frames, pay at this size?

One machine cannot say: ten times the queries took 168 cores. The smallest cluster that can is 100 machines of two cores for the nodes, with eight gateways and eight generators.

## The first run: 55827b88, seed 6113

It took 159 core-hours. Timed parts were short, since the aim was to find bottlenecks. I lost four minutes to a start time that the generators missed by 3 s:
four new gateways needed 12 s for their first scrape of 12 million series.

| | panel p50; p99, ms | ad hoc p99 | write p99 | failed | cores: nodes + gateways + controllers |
|---|---|---|---|---|---|
| no writes and no queries, with the plan of full load | | | | | 2.7 + 0.1 + 0.2 |
| ingest alone, 20 s | | | | | 8.4 + 1.9 + 0.1 |
| full load, widening off, 70 s | 11.8; 58 | 112 | 364 | 0 | 11.8 + 2.9 + 0.2 |
| full load, widening on and **still copying**, 100 s | 12.0; 51 | 132 | 816 | 0 | 31.5 + 3.2 + 0.3 |
| ten times, widening off, the 70 s before a fault | 13 to 19; mostly refused | refused | 950 to 2,600 | 1.5% | 66 + 14.5 + 0.4 |
| the same while a zone is down for 30 s, and for 50 s after | 37 to 88; refused | refused | senders 45 s behind | 4 to 15% | up to 117 + 16 |

None of the 335 checked answers differed. The first load of history, 11 billion samples, took 122 s, and 143 s with widening. The fullest node had 16% of its series limit.

### Widening never ended

The largest metric began to move from 16 shards to 77 within half a minute. It copied for five and a half minutes on about 25 cores, was cancelled, and began again.
The log does not say why. The two warnings a millisecond apart fit a source whose freeze had lasted its second, and no other cause was logged.

| what the profile and the code showed | change |
|---|---|
| A part had 512 KiB for all targets together, and the source waited for it to commit. With 77 targets that is 7 kB for each Load, and 100,000 more packets a second. | A part ends when one Load is full, or at 4 MiB. The next is read while it commits. |
| History was being loaded behind the cursor, so nearly everything went through the tap, in the order of a Go map. Targets grew each strip one lane at a time. | The tap's series go in key order. |
| Freeze began once the catch-ups had stopped getting quicker, however slow they were. | It also needs one under 500 ms, and times out after 3 s. |
| Samples went as plain entries, at a pace that fell to 11 MB/s. | Runs of floats go as packed records. |

Locally, 300,000 series with an hour of history, on six nodes of a crowded machine, one run each:

| seconds of copying | 4 to 10 shards | 10 to 77 |
|---|---|---|
| before | 6.5 | 6.1 |
| larger parts, read ahead and in key order | 17.4 | 13.1 |
| and packed | 7.6 | 2.1 |

**Larger parts alone were slower.** My reading is that on six nodes they lengthen the log's appends, which the pace takes for harm to writes. The last row also has other people's smaller entries, and a load of 60 to 80.

### Ten times: seven machines were saturated, and the mean was 56%

The tunnels took about 45 cores beside the nodes' 66. The saturated machines each had two or more nodes with a shard of 140,000 to 200,000 series. Those shards had got their eight holders,
but each new reader had to warm its summaries first. On one such node, warm-up had taken 75 s of turns and established queries 5.

**On those nodes the scheduler had stopped scheduling.** One counted 2,700 s in turns within about 200 s of load, on two cores. A turn of over 10 ms let another worker begin, in case it waited for a disk.
On a starved machine every turn is that slow, and each further worker slows the rest. So nothing queued by class, the node reported no backlog, gateways did not steer away from it, and writes waited behind a dozen workers.
A further worker now needs a core that is really idle.

The plan grew by its limit of 5,000 changes a version for about three minutes.

## The second run: the question

With those changes, reads that the news confirms, fewer wake-ups and a quicker planner: does widening end, and what does it cost? Does the widened cluster hold ten times the queries, and the loss of a zone?
The saturation of a few machines cannot be had at a smaller size, so the machines are as before, with four cores for each generator.

## The second run: 3cbcae8c, seed 6113, default settings

It took 121 core-hours. **These machines were slower:** some lacked AVX-512, and the generators took 58 ms to unzip the 2 MB answers of the tail, where they had taken 36. So the two runs cannot be compared closely,
and whether widening pays is still open. I lost four more minutes to a start time that had passed. Compute it on the machines, and chain the phases there.

| | panel p50; p99, ms | ad hoc p99 | write p99 | failed | cores: nodes + gateways + controllers |
|---|---|---|---|---|---|
| no writes, no queries and no plan | | | | | 1.3 on the nodes |
| ingest alone, 30 s | | | | | 5.5 + 2.1 + 0.2 |
| full load, 100 s | 11.4; 67 | 126 | 379 | 0 | 11.9 + 3.5 + 0.2 |
| ten times, the end of the warm-up | | | | | 79 on the nodes |
| ten times, the 110 s before a fault, with two moves under way | 38 to 47; 565 at best | mostly refused | 640 to 8,100 | 0.5% | 100 + 18.5 + 0.4 |
| the same while a zone is down for 30 s, and for 50 s after | 40 to 333; refused | refused | up to 9,500 | 6 to 22% | up to 131 + 17 |

None of the 316 checked answers differed. Senders were at most 11 s behind.

- **Widening ends.** Three metrics moved, two of them in 70 and 77 s during the load of history, and the third in 155 s. Their switches took 53, 170 and 536 ms. A panel then takes 6.1 frames, from 3.3. The busiest node is still at 3.6 times the median at full load.
- **It decided too early.** A mean node had 41,000 of its later 115,000 series, so the largest metric got 98 shards where 63 would do. A need is now confirmed again while the mean grows.
- **Heat began two moves at the peak,** at 5.3 and 3.1 medians, and the nodes went from 79 cores to 100. Only three shards had five readers or more. Heat now needs six medians. No cluster has run either change.
- **The median tripled at ten times, even for panels of one host.** Four of the ten busiest machines held the news shards, which now confirm every read. I infer the cause from that, and have not shown it.
- Fresh work took half of the nodes' turns and warm-up over a quarter, counted from the step to ten times. Established queries and rules took a sixth.
- With a zone down, the 134 cores that are left cannot carry 79 or more and the tunnels' 40. That target needs cheaper queries first.

## The third run: the question

Tiles, whole sources, widening and the new leader have never met 1,000 real nodes. What breaks there under the whole column, while there is still time to mend it?
The leader, the news shards and each gateway's fan-out all grow with the nodes, so no smaller cluster can say. It takes 250 machines of two cores, eight gateways and eight generators.
The run goes straight from the history to 400,000 queries a minute, with a short timed part and no fault.

## The third run: 4c8455b0, seed 7219, 1,000 nodes

It took 170 core-hours. The history, 28 billion samples, loaded in 285 s, and five metrics were widened meanwhile, the largest to 140 shards. Then came 210 s of warm-up and 60 s timed.

| | panel p50; p99, ms | ad hoc p99 | write p99 | failed | cores: nodes + gateways + controllers |
|---|---|---|---|---|---|
| the first minute of queries | | | | | 225 + 26 + 0.5 |
| the whole column | 40; 1,057 | 1.6% refused | 1,111 | 0.46% | 125 + 23 + 0.4 |

Senders were at most 4.6 s behind. Only five answers were checked, and none differed. There was one leader throughout, on 0.4 cores and 1.2 GB, with 80,000 summaries.

- **Three machines of 250 were saturated, and the median was 47% busy.** They held the same shards, since teams were formed in the order of names, so no copy could relieve another. The slowest queries read all pods of two small metrics.
- **Nodes sent gateways 1 GB a second.** A small panel then spent 26 ms between client and gateway, and 29 between gateway and node. The gateways' caches had [stopped working together](one-cache.md#a-deadline-of-40-ms-collapsed-on-1000-nodes).
  Their machines were busy for 4.9 of 8 cores, and two also lost over a core to their hosts.
- Histogram quantiles were 41% of the frames and of the bytes. A grid of ten rows sends each small job's groups ten times.

## The fourth run: the question

Teams are now formed by hash, shards are placed by heat, gateways weigh nodes by their waits, and homes stay put. Do the saturated machines disappear, so that 400 nodes hold ten times the queries?
Those changes have only met simulations of machines. The cluster is that of the second run, with three minutes of full load before the peak.

## The fourth run: 4425b88f, seed 6113

It took 71 core-hours. All machines had AVX-512, and all eight gateways served both phases.

| | panel p50; p99, ms | ad hoc p99 | write p99 | failed | cores: nodes + gateways + controllers |
|---|---|---|---|---|---|
| full load, 40 s, while 165 copies of shards moved | 11.3; 61 | 137 | 593 | 0 | 13.4 + 3.8 + 0.3 |
| ten times, its first minute | | | | | 92 + 17 + 0.4 |
| ten times, 80 s, by stretches of 10 s | 17 to 24; 78 to 153 | 146 to 260 | 375 to 593 | 0 | 53.7 + 14.6 + 0.3 |
| the same while a zone is down for 30 s, and for 35 s after | 46 to 81; refused | refused | up to 5,350 | 2 to 8% | up to 105 + 17 |

None of 18 checked answers differed. Senders were at most 7.2 s behind.

- **Ten times the queries are held for the first time.** The busiest machine used 1.3 of its 2 cores.
- Only 362 of 226,000 fetches between gateways were late, where an eighth had been.
- One metric was [widened twice](widening-policy.md#how-large-a-cell-is), needlessly, and the balancer was still at work in the timed part of full load. I take its 611 changes of view for the cause of the slow writes there.
- A zone's return costs more than its loss.

## The fifth run: the question

What does 0.3.0 do on such machines with today's benchmark? Its own figures came from a lighter mix, or from a schedule that sent too many ad hoc queries, so no gain at this size can be stated without it.
The run has a minute of full load and a minute of ten times the queries, each after its warm-up, on the seed of the final run.

## The fifth run: c0e3e5f, seed 8317

It took 62 core-hours. Its figures are in [docs/scale.md](../docs/scale.md). At ten times the queries the nodes' machines were busy for 171 of their 200 cores.

## The last two runs: the question

What do users get from the release? The sixth run has 400 nodes and a new seed: ingest alone, full load, 30,000 rules, ten timed minutes of ten times the queries, a lost zone, a killed gateway and a roll zone by zone.
The seventh has 1,000 nodes and the whole column. It gets 16 gateways, since eight were short of network in the third run, and its controllers get a second core for their tunnels.

## The sixth run: b29bce1e, seed 8317

It took 204 core-hours. The main figures are in [docs/scale.md](../docs/scale.md). Some of these machines were an older generation than those of the fourth and fifth runs, and all gateways and generators were.
Their hosts also withheld more: 19 cores in all at full load, against 10 and 12, and 29 at ten times. The seed's answers are 58% larger than those of seed 6113.

- **Ten minutes of ten times the queries passed with no failure,** but the p99 was 255 ms. Of a slow panel's 450 ms, 290 were between machines and 44 on the nodes.
  The step from 40,000 to 400,000 a minute did cause refusals during the warm-up: 828 range queries at the one gateway that I read.
- **At full load the p99 was above 0.3.0's,** 132 ms against 105, on a quarter fewer cores. The nodes' work for a panel was 0.8 ms against 4.9, and the time between machines 19 against 14.
  I put the difference down to the machines, but only a run of both on one cluster would show it. I should have made that one in place of the fifth.
- **Ingest alone was not measured cleanly.** It took 16.8 cores a minute after the history, while nodes still sent each other 246 MB/s, six times what ingest needs.
- **The zone's loss was worse than in the fourth run.** I had paused the queries for 45 s between phases, and the cluster was refusing 2% before the fault, with one gateway's host withholding 4 of its 8 cores.
  Then 1 to 14% failed for the 150 s that remained. Writes to four shards of one primary were refused for over 15 s, and senders fell 55 s behind. That fits [a stall](bugs/zone-lost-as-a-reader-joins.md) that was mended afterwards, and also plain overload.
  A gateway was killed in the same stretch, so its cost cannot be told apart.
- **30,000 rules** came next, at full load: none was missed, one failed or was retried, and 74% were done within a second. The cluster took 73 cores, but it still had the peak's summaries, so that is not the rules' cost.
- **The roll failed.** It began 20 s after those rules were deleted, and with the alerts' queries cold. In the first zone 22 of 34 machines finished `scripts/fleet restart` within my limit of 100 s, and 0.9% of the queries failed meanwhile, nearly all of them alerts.
  My script then went on to the other zones, which an operator must not do. I had not fetched the nodes' logs, so the cause is unknown.

Chaining five trials on one cluster saved starts, and spoiled the last three.

## The seventh run: ad215eee, seed 9421, 1,000 nodes

It took 183 core-hours, on the older processors, whose hosts withheld 45 to 58 cores. I ended it 45 s into the timed part, with no fault, since nothing more was to be learned at 11 core-hours a minute. So the peak's figures in [docs/scale.md](../docs/scale.md) are the gateways' own, and no answer was checked.

**The two largest metrics never finished moving.** Both began half a minute into the history, when a mean node had 19,000 series, and had not switched 11 minutes later. Three smaller ones took 11 to 25 s.
In the third run all five had ended within the history. No warning was logged, and `status` does not show a move's phase. The live series say that nearly everything had been copied.

Meanwhile the old shards' nodes held up to 600,000 series. At 100,000 queries a minute no query failed, but the panel p99 was 808 ms, the write p99 14 s, senders were 30 s behind, and the cluster took 151 cores.

Freeze has three conditions, and each could have held it. I have shown none.

| condition | why it may never come |
|---|---|
| A catch-up takes under 500 ms. | The sources were overloaded, which is why they were being relieved. |
| Every replica of every target is in sync. | Placement by heat, which is new since the third run, kept 25 to 55 shards moving once queries ran, and one grid had 154 targets. |
| The targets' summaries are covered, or 15 minutes have passed. | The plan changed every few seconds. |

The next steps are to show the phase and what it waits for in `status`, and to repeat this on one machine with starved sources.

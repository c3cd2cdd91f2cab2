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

## The figures that the manual had

The manual gave the second run so, until the estate took its place.

### Method of full load

The machines were virtual, with 4 GiB a core. Their traffic ran through user-space tunnels on their own cores, with a round trip of at least 2 ms, and their
processors may differ in speed by a factor of two. Each machine of two cores ran four nodes with `--memory 1850MiB`, started by
[`scripts/fleet`](../docs/cluster.md#zones). Three controllers had one core each. Gateways had eight, and eight load generators four.
Each generator ran:

```sh
tidemark-bench run --scale 1 --seed 6113 --url "$GATEWAYS" --part $I/8 --start $T0 --duration 0 --json history.json
tidemark-bench run --scale 1 --seed 6113 --url "$GATEWAYS" --part $I/8 --start $T1 --resume history.json --warmup 150s --duration 100s --json part$I.json
```

Cores are those of Tidemark's processes. Memory is the sum of each process' peak anonymous memory, read every 5 s.

### Results

These are 3cbcae8c on 400 nodes in three zones, with default settings. Three metrics had been widened, to 20, 42 and 98 shards.

| | ingest alone | full load | ten times the queries |
|---|---|---|---|
| gateways | 4 | 4 | 8 |
| seconds of warm-up; timed | 30; 30 | 150; 100 | 240; 110 |
| panel p50, ms | | 11 | 38 to 47 |
| **panel p99, ms** | | 67 | 565 at best |
| whole dashboard p99, ms | | 142 | |
| first load p99, ms | | 122 | |
| ad hoc p99, ms | | 126 | 3,453 at best |
| write p99, ms | | 379 | 643 to 8,126 |
| failed queries | | 0 | 0.5% |
| **cores** | 7.8 | 15.6 | about 120 |
| memory, GB | 49 | 68 | about 310 |
| read frames a panel | | 6.1 | |
| the busiest node's CPU over the median | | 3.6 | 2.8 |
| checked answers that differ from Prometheus' engine | | 0 of 157 | 0 of 159, with the fault below |

- **400,000 queries a minute are not held.** That column gives the range of 10 s stretches. Two more metrics were being widened in them.
- At that rate a zone then lost power for 30 s. From 6 to 22% of the queries failed until the run ended 50 s later, and senders fell 11 s behind.
- At full load, the slowest hundredth of panels have 1.2 MB compressed on average. They spend over half of their time between gateway and client, unzipping included.
- This code has not run on 1,000 nodes. [0.2.0 took](roofline-runs.md#the-figures-that-020-published) 30 million series and 100,000 queries a minute there.

### Sizing

These follow from the runs above.

| | for a million series scraped every 4 s, and 3,300 queries a minute | at full load |
|---|---|---|
| nodes' cores in use | 1.0 | 12, and more in the kernel and the tunnels |
| nodes' cores to provide | 17: cold starts and wide queries need them | 200 |
| nodes' resident memory, mapped files included | 11 GB | 130 GB |
| disk, three copies | 5.4 GB an hour of retention, at 2.0 bytes a sample and copy | 65 GB an hour (calculated) |
| gateways | 0.3 cores | four, each with 0.9 cores in use and 2 GB at its peak |
| traffic between three zones | 6 MB/s | about 70 MB/s: the 42 that ingesting nodes send, and two thirds of the 19 of writes and 26 of replies between gateways and nodes (calculated) |
| controllers | | three, with a core and 1 GB each, on machines without nodes. Give them 2 GB for [a large plan](../docs/internals/planner.md#at-1000-nodes) |

- For these 2,000 dashboards, give a node about 2 GiB of `--memory` for 100,000 series, copies included. With less, the nodes of the largest metrics drop their widest summaries.
- A node's [log](../docs/internals/replication.md#the-log) takes about 750 bytes of disk for each of its series besides, and a restart replays about half of that.
- A [bucket](../docs/backup.md#a-bucket) holds one copy, and a day of replaced files. At full load it takes about 1.3 TB, 750,000 writes and 500,000 listings a day, which is 64 times [a half-hour run](../docs/internals/costs.md#the-bucket). That run saved no [duplicates](../docs/internals/formats/checkpoint.md#inventory), which add a small write for each save and at most one for each file.
  Each level of compaction uploads a sample again, so expect up to twice the bytes in the long run, a deletion for each write, and a further request for each part of a large file.
- A [pair](../docs/pairs.md) takes twice the disk and twice the writes, since both replicas are stored. Its series takes about 500 bytes more heap on each copy.
- On 400 nodes, each further 10,000 queries a minute, with their dashboards, took about 3 cores and 7 GB.
- Cost grows faster than size, since a fleet-wide dashboard reads all series of its metrics, and there are more of both.

# Faults on real processes

The simulation covers the replication protocol. It does not cover what stands around it: the store's files, the gateway's
series references and cache, summaries on a replica that reloads, Raft, and start-up order. `tidemark-bench chaos` does.
The machine was shared throughout, at load averages of 55 to 170 on 32 cores, much of it waiting for one disk.

## What to check answers against

| option | why not, or why |
|---|---|
| Harborline and Prometheus' engine alone | It compared 77 and 369 answers in two runs of five to seven minutes, and it skips steps with a sample in flight. A stale read lasts seconds and sits in exactly those steps |
| A linearizability checker | Samples are never overwritten, so the model is a set that only grows. It needs no search |
| A ledger of positive whole numbers | Chosen. Each step has a floor (acknowledged before the query was sent) and a ceiling (sent before it was answered), so every step of every answer is checked: about 7,000 answers in five minutes |

The ledger knows only `sum by (sum_over_time)`, so Harborline still runs beside it for other forms, for churn and for the waits.

## Does the check bite?

| planted | what the check said |
|---|---|
| `Permit.Valid` always true: no lease check | 44 stale exact answers in one `split` of 8 s, some of them short by one batch |
| the gateway takes `Unavailable` for an empty answer | 66 partial exact answers and 1 partial summary answer, in `split` and `empty-node` |
| every disk of the cluster put back by 4 s | lost writes. This one is a test |

The first two were one-line edits, built once and thrown away. Cutting off a node alone would not show the first, because no
gateway could reach it either. That is why `split` leaves a gateway with it.

## Partitions without privileges

A proxy behind `--advertise` sees only connections to its member, and on loopback all come from 127.0.0.1. A one-way cut needs to
know who dialled. Network namespaces need root, and a fault hook in `rpc` would put test code on the product's hot path. So the
proxy looks the source port up among the victim's sockets. Cut bytes are held, and arrive late when the cut ends.

## What went wrong was the harness

- It picked free ports, closed them and passed them to the children. One of the first 44 processes lost that race. Now
  children listen on port 0, and log where.
- Cutting off a controller seemed to raise the p99 of queries to 90-750 ms, as if they passed through it. Every proxy was taking one lock,
  which was held while the sockets were listed for each redial. With old connections exempt, the same faults gave 16 and 20 ms.
- `flip-block` passed without anything having to find the flipped bit. It now waits until each damaged file has been replaced.
- At 1,024 shards, checkpoints every 20 s are fsync-bound: a nearly idle cluster took about 4 cores, against 0.5 with checkpoints every
  5 minutes in memory. Eight such clusters at once swamped the shared disk. Use `--shards 64` and a `TMPDIR` in memory for many seeds.

## What it found in the system

No wrong answer, lost sample or crash, and one stuck shard (below). I expected more, and added the flurries when three seeds of single
faults had found nothing. The simulation had been over the protocol first, and the rest treats a restart as an empty cache.

| runs | faults | ledger answers checked |
|---|---|---|
| seeds 1 to 3: each single fault of that time once, 6 nodes | 108 | 20,869 |
| seed 4: each fault once, 3 nodes, with Harborline | 43 | 6,699 |
| seeds 11 and 12: flurries only, 5 and 3 nodes | 30 | 10,136 |
| seed 5: the same, 4 nodes, faults of 2 s | 43 | 4,629 |
| seed 6: the same, 3 nodes, faults of 1 s. **Failed** | 43 | 4,647 |
| after the fix: seed 6 again, and eight faults with `kill-zone` on seed 7 | 52 | 4,745 |
| the two runs behind `docs/guarantees.md`, and ten minutes without controllers | 15 | 34,555 |

Seed 13 was stopped in its last fault, and seven other runs in their first minute, to free the machine. They were not judged.

It missed one thing that the independent check found: `/api/v1/cluster` listed plan versions going back, while the members' own
gauges never did. It now reads both. Its first test for a false failover was also wrong. It counted every new epoch in a flood, but a
flood of series makes the controller rebalance. It now counts only shards that stay in place.

### A shard that waits for an operator

Seed 6 (`--hold 1s --gap 100ms --shards 64 --nodes 3 --rebuild-after 3s --checkpoint-every 2s`) stuck in `lose-in-flurry`. Of a shard on
A, B and C, C was destroyed. B restarted twice. 1.4 s after C's end, and so before it counted as dead, A dropped B for being slow to catch
up. Then A restarted. The view was {A, C}, with A distrusted and C gone, and A cannot prove that its disk is not old. So the shard
refused, rightly, for 60 s, until I decommissioned C by hand. The run then ended with every sample in place, but it counts as failed.

Waiting is the only safe thing in that state. The mistake was the drop, which traded a live copy for a silent one.
A primary now keeps a restarted member while another has missed its heartbeats for a second. `TestARestartedMemberIsKeptWhileAnotherIsQuiet`
fails without that. It narrows the window and does not close it: C can still go just before or after the drop, so the guarantees name the case.
Seed 6 then passed, which says little, since `kill-zone` had been added meanwhile and the seed now deals another order.

Slower than I would like, and left so:

- A node that can send but not hear stalls writes for 5.6 to 6.3 s, against 3.1 s for a kill. I read this as its heartbeats renewing
  its lease until it is dropped, so that the 2.5 s of suspicion and the 3 s lease follow each other instead of overlapping.
- Two of the moves on the busy disk stalled a write for 2.9 s. Six moves in memory never passed 0.21 s. I did not find the cause.
- With only a few milliseconds as normal (the ledger alone), the 7 s around a pause miss the target of three times the p99: the first
  reads wait some 40 ms to be hedged. Over a minute of dashboards the ratio was 0.8 and 2.7, the second with the machine at its busiest.
- In the ten minutes without controllers the dashboard p99 went from 13 to 66 ms. The machine's load average went from 60 to 170
  in the same minutes, so this run cannot say whether the controllers had a part in it.
- A node is ready before its summaries are warm, so a fast rolling restart sends some queries to the exact path.

## The stall that was blamed on full disks

The independent check saw summary reads stall under three faults: full disks, 5 s fsyncs, and a node restarted 400 days ahead. The
suspects were a sick node lowering the query's plan version, adoption waiting for a sick witness, and gather's retries. All were wrong.
Neither the full disks nor the restart stalled anything alone, so the cause had to be something that an earlier fault left behind.

It was the run's first fault. A node's clock had been three days behind and was then put right, which is a leap ahead. Upkeep slides
a part's window only after it has folded, so it folded three days of steps for every member, under the part's lock. That node's stacks
showed it there 4, 8 and 11 s after the leap, once with a read waiting for the lock. The same goroutine follows the plan, so the node
started no new summary either. The other warm replica hid all this, until each later fault took it away.

A leap of over ten minutes now starts every summary again, as a fall already did. Sliding the window before folding would also bound
the work, but a whole window would still be folded under the lock, while warm-up holds none. I did not build that.
`TestClockJumpsCostOnlyTime` had missed it, since it leaps away from the samples and never onto them.
`TestAClockThatLeapsAheadCostsOneWarmUp` took 10 s and failed before the fix.

The check's own run, once before and once after eb5cdc3, as the worst 10 s of each fault. Other work shared the cores both times.

| fault | p99 before | after | from summaries before | after |
|---|---|---|---|---|
| a node restarts 400 days ahead | 8.0 s | 0.38 s | 55% | 74% |
| a node's fsync takes 5 s | 1.3 s | 0.09 s | 30% | 74% |
| a node, a controller and a gateway have full disks | 7.3 s | 0.46 s | 31% | 76% |
| one of two gateways is 20 days ahead | 0.08 s | 0.06 s | 41% | 41% |
| everything is killed, and one node never returns | 4.8 s | 11.2 s | 55% | 13% |

The last row got worse. Replaying the logs took 5 to 6 s instead of 1.7, while I was loading the machine with the tests below; I did not
separate the two. Left as they are:

- A gateway picks summaries by its own clock, so one that is days off sends its queries down the exact path.
- A read waits for a warm replica that answers probes but not the read, if there is no other. Going to the exact path after a
  timeout would add load just when nodes are slow from too much of it.

## A test that failed once

`TestUpBringsBackDataAndPlan/3Controllers3Nodes` failed once at b340123 and its message was lost. Twelve copies at once on two cores made
it fail in 1 of 84 runs at that commit: the member list had six entries and not seven, because one of the controllers was not yet
listed. The test had stopped demanding that at once a minute later, in 059ab77. At 7ddf416 the same load passed 120 of 120. That the
lost failure was this one is likely, and not proven.

## A slow disk is not dropped

A replica whose fsync takes a second or two slows its shards' writes, and stays in their views. I did not change that. Dropping it trades
a copy for write latency, which senders hardly notice, and a node that is out appends nothing, so it cannot tell when its disk is well again. It
would have to flap, or stay out for long, and then a second failure would stop writes that would only have been slow. This is an argument, not a measurement.

## After the work on speed: one run on starved cores, which failed

`GOMAXPROCS=2 taskset -c 10-11 bin/tidemark-bench chaos --scale 0.005 --seed 11 --queries 600 --calm 20s` at 75c7198 ran all 44
faults with every process and the benchmark on two cores, which stayed 80 to 90% busy. The six promises held over 16,922 acknowledged
writes and 33,448 answers. **The run failed "no failed query":** in `flip-block` six queries at one instant were refused with "the node
is overloaded and this query has no summary yet". Our guess is that the shedding of repeated misses fired while copying shards took the
cores; nobody has looked. It was not rerun, and it is not fixed. The same run missed the target for the share of summary answers in
three faults, and writes took 6 s to resume after one pause.

## What that run's record showed

The guess was wrong. The run's record had been kept, and nothing was being repaired at that instant: `flip-block` was still waiting for a file to damage.

| finding | cause | change |
|---|---|---|
| six queries shed | Five dashboards opened within a second, and 89 panels took the exact path. A node sheds repeats above 0.5 s of CPU used by unfinished reads, but timed its slices by the wall clock. On starved cores one descheduled slice counted for up to 100 ms. And one earlier miss made a query a repeat | A slice counts for at most 2 ms. Repeats have 2 s of backlog until the node has worked 3 s above the old limit. The grace is counted in work, so a starved node does not use it up |
| a write of 6 s | Not the pause, whose writes took 3.3 s, but the return. The node was awaited again as soon as it had been *sent* what it had missed, and it has one disk queue for all shards | A learner is awaited once its node has worked that off, or the view needs it, or after 15 s. In the simulation the longest write went from 4.0 s to under 1 s |
| summary share | Not the faults. Replaying the schedule names the dashboards behind the exact answers: four had been loaded three times or fewer. A fifth refreshes once a minute, and I take it that the restarts of all gateways and controllers just before kept resetting its count of misses. The ledger's share stayed at 85 to 88% throughout | None. The target compares a few dashboard loads with 20 s of calm, so at this size one new dashboard moves it by 30 points |

My first grace was renewed whenever the backlog fell by half. Under fair sharing a storm's reads end together, so it was renewed for ever, and
the old test of a storm failed. It is now renewed after 5 s of calm.

## The same command again

A first start was stopped before its first fault, because the simulation had just found the bugs in `fencing.md`. The next, at b21f750, **failed**
in its eighth fault, with no query failed: after `flip-block` two damaged files were still there three minutes later. The machine's load average was
about 250, and tasks waited for the disk 30 to 75% of the time.

- The scrub begins when recovery opens a shard, and its findings were dropped until the host had started. A fast recovery wins that race, and
  this one took 4.6 s. Reads would still have found the damage, but otherwise it stayed for ten minutes. The findings are now kept.
- In the same run a node with an old disk took 92 s to be whole. Each copy first had its source make a checkpoint, which queued behind those of
  all other shards, and some requests timed out. With that queue full, a copy now takes the last checkpoint and more of the log.

The run at 18ecf34 got through `flip-block` in 14 s, and through 24 faults with the six promises kept and no query failed that was not allowed to.
It then **failed** too: `add-node` had not finished moving shards after three minutes, which ends a run. The moves never stopped for good, but went from
1 to 93 in ten seconds, as Raft's commits and copies timed out on the disk. Tasks waited for that disk 58% of the time, partly for a second cluster that I had just started,
and the load average passed 1,000. Earlier in the run two nodes and the controllers had all stood still for a minute, and gone on within the same two seconds.
I take the disk for the cause, and changed nothing. **So that command had not passed then.** It [did later](#the-starved-run-at-0b2d2c5).

Three other runs at 246a345, none of which stands in for it:

- I suspected my change to learners. With the disk quiet, 1,024 shards and 60,000 series, new against old: whole 0.8 against 0.6 s after a pause, 0.9 against 0.8 s after a kill, and
  7.8 against 10.8 s after adding a node. One run each.
- The recovery table's seed 2 kept every promise and missed the times, as `docs/guarantees.md` says. Its worst write, 29 s, was in the same minute as one of 24 s in the cluster below.
- The other 20 faults and `add-node`, with 64 shards and the ledger alone, had no finding. One query failed at a stopped gateway in `rolling-restart`, whose clients do not
  follow `/-/ready`. Two floods after them each **failed** the old check of epochs, for one shard, while the nodes counted no failover. Shards were being rebalanced throughout, so I
  suspect a move that was ending at the first look, or that went there and back. I did not confirm that, and left the check as it is.

## The starved run at 0b2d2c5

The independent checker ran the same command once, on the frozen commit, and it **passed**: all 44 faults in 20 minutes, with every promise kept.

```sh
GOMAXPROCS=2 taskset -c 10-11 bin/tidemark-bench chaos --tidemark bin/tidemark --scale 0.005 --seed 11 --queries 600 --calm 20s
```

It checked 14,152 acknowledged writes and 23,994 answers, and compared 123 more with Prometheus' engine.

- `add-node`, which ended the last run, was whole after 53 s, and `flip-block` after 2 s.
- 267 queries failed, all in faults that allow it: every process killed, two nodes at once, a flurry, or their own gateway down.
- It missed two targets, which does not fail a run. The share of summary answers fell to 72% in `restart-node` and to 68% in `pause-node`.
- The longest write took 3.2 to 4.1 s around a kill, a pause or a restart of one node, 6.4 s with a deaf node, and 26 s in `old-in-flurry`.
- These 44 faults include no flood, so the replaced check of epochs did not run.

The machine was shared, but its disk was much quieter: tasks waited for it 24% of the time in the worst minute, during the warm-up, and 3 to 18%
during the faults, against 58% in the last run. The code had also [changed for slow disks](slow-disk.md). This run cannot say which of the two made the difference.

## Gaps that were left, and are closed

| gap | change | the other way, not built |
|---|---|---|
| a broken link between a gateway and a primary | After 1 s the gateway sends an empty frame directly, and failing that through each backup. It relays for as long as only that works | Relaying every slow write would double the load of a primary that is merely busy |
| the only warm replica hangs | The exact path, after 2 s and eight times the usual wait. Each such case raises the usual wait, so general slowness backs off to 10 s | Hedges, whose credit runs out after 32 queries |
| a rolling restart fails queries at the gateway | It fails `/-/ready`, serves for 5 s, and gives what is in progress 20 s | |
| the check for false failovers passed over moving shards | Nodes count the views that they propose for a failure, and a flood must add none. The check of epochs stays | |

`TestStrangeControllersCannotJoin` failed once on busy cores, and was right. A controller records its cluster's name up to a second after its
first map. One that was stopped in between had no name, and got a seat in another group. A leader now seats no one with a log and no name.

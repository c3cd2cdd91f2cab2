# The control plane from 100 to 1,000 nodes

All of this ran as processes on 6 cores of one 32-core virtual machine, with the cluster secret and tokens on. Eight other
jobs shared the machine and its one disk. A thousand idle nodes take 2 to 4 of those 6 cores, so every time at that size is mostly a queue for
a core. Counts and CPU seconds carry over to separate machines; the times are upper bounds. Nearly all are single runs.

## Measuring a push

The leader cannot time a push: a member's beat says what it has *received*, and what it has *applied* comes with the next one, up to
a second later. Polling 1,000 nodes would be the load and the error both. Timestamps would need synchronised clocks. So each member
exports the *age* of its version, `tidemark-bench epochs` reads it once the push is over, and the error is one scrape's round trip:
10 to 40 ms here.

## 1,000 nodes: the cold start

| | until all 1,024 shards had three copies | elections | map versions | members marked down |
|---|---|---|---|---|
| controllers share the 6 cores with the nodes, as equals | 80 s | 11 | 13 | 0, as no term lasted |
| controllers and gateways on one core, nodes on five (two threads each) | 122 s | 1 | 159 | 2,289 |
| all on six, nodes at the lowest priority, one thread each | 47 s | 2 | 70 | 462 |

The first row is before the changes below. I first took its elections for a storm of messages. It was mostly starvation: a controller
got a thousandth of the cores and lost its Raft lease. The other rows starve the nodes instead, so some really are silent for 4 s. That
feeds on itself, since each member marked down changes its witnesses' partners, who dial new ones (22 dials a node in the second row, 12 in the
third). It always converged. I did not damp it: a leader that doubts silence is slower when a zone is lost. At 200 nodes, which fit the
cores, a cold start took 4 to 6 s and one election, and marked no one down.

Reading the code for that storm did find three real faults.

- A member looked for a leader by polling, several times a second, and followers sent it back to the dead one. If that one
  hung, each visit cost 1.2 s, and two visits came close to being marked down. Now a follower holds the search until Raft names another
  leader, and the member skips the one that failed it.
- A node with no map asked all three controllers for one every 2 s, by a method that controllers do not serve.
- `/-/ready` on a gateway read every shard, at each probe of each load balancer: several hundred frames at this size. A success now stands
  until the map changes, or for a second for each 20 members.

## Restarting everything

With 1,000 nodes and 40,000 summaries, half the nodes took over 50 s to load their plans, and meanwhile the controllers held an election every
5 s, six in all: a leader that heard no node handed over, in case it was deaf. It now does so only if another controller says that nodes reach it.
That run never became whole. When I stopped it after 98 s, 713 nodes were marked down and the fleet had 35 GB of heap, close to my share of the machine.
My guess is the first save after a start, which writes the whole plan again, on top of the starvation above. I did not profile it, and left that
save alone because it also covers a failed fsync of the last process. At 400 nodes with no plan, after the change, a restart took 11.5 s and one election.

A slip in my script restarted only 19 of 1,000 nodes, which cost the time for a repeat at that size. It did show one election in 200 s with nearly
all nodes down, and that each survivor then dials its dead witnesses and peers about 30 times a second, for 2% of a core. That has no back-off yet.

## 40,000 summaries

A node decoded the whole plan and regrouped it at each version. At 100 nodes that was 113 MB resident, and 75 MB after the change below;
a node of so small a fleet really keeps about a quarter of the plan.

| option | why not |
|---|---|
| send each node only its part | any node must be able to give the whole plan to a peer, or to a controller that lost its disk |
| keep each leaf's encoded key, and decode on demand | about 9 MB by my estimate, doubled by the collector, on a base of 36 MB |
| pages of 128 summaries, compressed, shared between versions | chosen |

A node opens no page for good. It picks out the summaries whose equalities can reach its warm shards, and looks again only at pages that
changed. That narrowing had a cost that I missed: a hot summary's shared round asked all shards of the *metric*, so nodes that had left
the summary out would have sent it to the exact path. No test saw it, since among three nodes one of a shard's two warm replicas always has it. I
found it 20 minutes after committing, through another report about the same function. My first regression test passed without the fix, and now counts shards.

At 1,000 nodes the result was 49 MB at the median and 55 at most, two minutes after the last large version, and 58 and 99 half a minute after it. That includes
a collector that leaves an idle heap a quarter of its size as room, not as much again. Of four pushes, two took over 2 s.

All members folded their logs into a new base at the same version, which was 16% of the fleet's CPU in one profile. Each now picks its own threshold.

The planner kept a map of holdings for each summary, and summed them in every round and for every status page. With 1,000 nodes that is
2.5 million holdings. `BenchmarkLargeFleet`, on cores that a fleet was using too:

| | before | running tallies |
|---|---|---|
| a new leader takes every node's full report | 4.7 s | 1.4 s |
| a round | 270 ms | 61 ms |
| `/api/v1/plan?limit=20` | 341 ms | 54 ms |
| the first round, which checks every summary's shards | 0.7 s | 1.5 s |
| a second's digests from 24 gateways, 400,000 hits a minute | 5 ms | 11 ms |
| live heap | 410 MB | 276 MB |

Demand is no load at all. But a heartbeat waited for the planner's lock, a member gives up after 1.2 s, and it comes back with a full
report. So telemetry now goes through a queue. These figures are for hits; misses at that rate are the [miss storm](storm.md).

## A node's fixed cost under writes

Each gateway sends each primary five frames a second, and each frame made two to the backups, two replies, and up to three fsyncs. On 100 nodes
with 8 gateways that was 3.5% of a core for 600 samples a second, or 14 cores at 400 nodes. The shared disk hid the worst of it by being
slow: 13 fsyncs a second. On tmpfs, which stands in for a fast disk, per node and second:

| | CPU, ms | frames | fsyncs | acknowledgement p50, p99, ms |
|---|---|---|---|---|
| 40 nodes, 8 gateways, scale 0.05 | 91 | 412 | 212 | 56, 224 |
| the primary gathers frames on a 100 ms grid | 61 | 108 | 29 | 193, 354 |
| and gateways' rounds leave on a common grid | 60 | 113 | 28 | 169, 2,079 |
| 30 nodes, 4 gateways, scale 0.08 | 49 | 127 | 66 | 96, 219 |
| the primary gathers | 38 | 56 | 17 | 205, 317 |
| and a common grid | 37 | 53 | 15 | 158, 276 |

The first three rows were taken while the gateways were still learning the series, which is about a third of their CPU. I did not find the
cause of the one p99 of 2 s. The common grid saved little, and either made 13 rounds a second out of 5 or broke the bound of one tick on a
request's wait, so it was never committed. Gathering stays. It costs senders about 100 ms, and only with three or more gateways.

What is left is mostly the runtime. Go's monitor thread made three quarters of the wake-ups and 14% of the CPU under load, and 26% on starved
cores. A timer slack of 1 ms saved about a tenth on a saturated, idle fleet, and 250 µs nothing. Only a launcher can set it, so I left it. Putting a
node's five timers on one grid (`pulse`) took an idle node from 99 to 66 wake-ups and from 5.0 to 4.3 ms a second.

## Moves as loads become known

I expected needless moves while series ramp up, since loads are reported up to 5 s apart. So I made balancing wait until the total was steady.
With 50 nodes, 128 shards and a million series, it made 16 moves against 18, ten seconds later and so with more to copy. I did not commit it. The
moves are the real differences between hashed shards. Afterwards the busiest node held 1.08 times the mean, kept 1.41 warm and led 2.32. The last is
exactly the largest shard, and that shard alone is 1.16 of the second, so [placement](series-placement.md) sets the limit, not assignment.

## From 3 nodes to 30 and back

At scale 0.02 with 20 minutes of history and two gateways, growing took 59 s and 895 moves, and decommissioning 27 nodes at once 59 s and 1,032.
None of 1,895 queries and 4,463 writes failed, and 0 of 134 checked answers differed. Panel p99 was 290 ms and the slowest write 1.6 s, on 6 cores. The
time follows the throttle on moves, not the data. The three first nodes ended with a third of the mean in series: a shard weighs 1,000 series more than it
holds, which outweighs data this small, and they shed their heaviest first.

## The control plane on one machine

Measured by [`tidemark-bench epochs`](../docs/internals/benchmark.md#plan-epochs), with three controllers, two gateways, the secret and tokens on, and no data.
All processes shared 6 cores of a busy 32-core AMD EPYC virtual machine, the nodes at the lowest priority and with one thread each. So the
times are mostly waits for a core. The first two columns are ef3ebe0 on tmpfs, and the third is a build of shortly before, on a disk.

| | 400 nodes | 1,000 nodes | 1,000 nodes, 40,000 summaries |
|---|---|---|---|
| a version of 100 summaries, from commit to use everywhere, s | 0.40, 0.26 | 1.4, 0.8 | 2.9, 1.8, 1.8, 2.2 |
| the leader's cores, and resident MB | 0.15, 150 | 0.25, 460 | 0.29, 850 |
| an idle node's share of a core: median, most | 0.24%, 0.48% | 0.23%, 0.45% | 0.24%, 0.33% |
| its resident MB, about 25 of them the program's shared pages: median, most | 35, 38 | 38, 47 | 49, 55 |
| leader killed, or paused, until the next has published a version, s | | | 3.7, 3.7 |
| members marked down in those failovers | | | 0, and 1 for 0.1 s |
| cold start: seconds, elections, members marked down | 9.5, 1, 0 | 58, 1, 1,035 | |
| connections that a node dialled in it: median, most | 7, 14 | 11, 31 | |
| kill and restart of everything, the same three | 11.5, 1, 0 | not measured | unfinished after 98 s |

A thousand nodes cannot start together on 6 cores without some falling silent for seconds. The table's starts were measured with a fixed 4 s until a
member is marked down. With the [longer wait](../docs/operations.md) for a fleet that starts together, 200 nodes on one core had none marked down, against 88.

## Seeing a half push

The page's test drew a half push from a made-up reply. On 400 real nodes with the controller dead, every cell said "?", and the legend
counted them as older, since JavaScript has `null < 5`. A gateway knew versions only from the leader.

With three controllers the API had also listed too few. Polling it four times a second showed that to be staleness: a member reports a
version with its next heartbeat, so the count trailed by up to a second, and then stood at 221 of 230 from the leader's death until the next led.

A gateway now asks the members itself: all of them when nobody leads, and otherwise those that the leader has behind, which is usually none.
The same poll then read 230 throughout. It asks all at once, since with a pool of workers a few silent nodes would use up everyone's second.
The bound is one question to a member at a time, whose answer serves for a second. On a shared machine, with the controller dead,
`/api/v1/cluster` took 25 ms for 400 nodes and 4 ms from those answers. `/api/v1/plan` took 1 ms; it had waited 3 s for an election.

Asking made a new way to fall: a member tells the gateway 5 and dies before its heartbeat, the gateway restarts, and the leader still says 4.
So the leader's word counts only for the newest version. A silent member that is behind has what this gateway last showed, or null.
`TestStatusNeverShowsAPlanVersionGoingBack` then failed once in 72 runs, for another reason: a list made from the gateway's own, older map lacked
two controllers, which erased their versions. Now an older map forgets nobody, and 384 runs passed.

# The planner takes a census, and heartbeats carry no holdings

## The problem

Each node sent a new leader all of its holdings on a heartbeat, and then their changes. The leader kept them all, so that it could subtract one when it changed or its node died.
With 1,000 nodes and 196,000 summaries that is 9.3 million records. A report that found the queue full was dropped, and its node was asked for everything again, as was a node that had been marked down.
So overload made more load. A model's trial with mock nodes had two restarts of six fall into that storm. So did ours with no restart, at 153,000 summaries, when other tests shared the leader's core: 196 healthy nodes were marked down.

## Options

Only the last was built. The figures of the others are calculated.

| option | why not |
|---|---|
| a longer queue, or paced full reports | The records stay: 300 MB, and more with every summary |
| records of 12 bytes | The same, later. Sums of 16-bit amounts would also show in `plan` |
| nodes send differences to sums | A dead node's part can never be taken back |
| nodes send all holdings that are still warming, as exceptions | After a cold start that is all of them |
| the planner asks | **Chosen.** Nothing that happens in the fleet changes how much it receives |

## The design

- Telemetry is its own call, on the bulk lane and from its own goroutine. A member has one under way, and the leader takes one at a time. A busy leader slows reports down and drops none.
  The member still makes the call, so relays work and the leader dials nobody.
- A node sends its budget, its bytes in use, and the ids of up to 256 summaries that changed. Losing those only delays a recount.
- The reply may be a census: up to 8,192 ids, with about 400,000 holdings. The answers' sums replace those summaries' tallies, so nothing is ever subtracted.
- The planner keeps a single holding only if it takes 1/1,024 of its node's budget. It takes the rest to lie evenly. A node's own total corrects that in the next round.
- It adds to a node's total only what a recent census showed to be missing. Otherwise a new leader would count the notes' sizes twice, and evict.

## Measured

One controller on one core with `--memory 2GiB` and TLS. A mock of 1,000 nodes and 24 gateways had three more cores. It changed 1% of the holdings each second, reported 400,000 hits a minute, and asked for one new shape a second.
The controller was killed 8 s after a version, since it keeps its predecessor's 10 s between versions, and was watched for about 45 s (the last run of each for 35). Times are from the kill. The two builds ran one after the other, each with a mock of its own protocol.

| | before, 4 restarts | after, 10 restarts | after, 3 failovers among three controllers |
|---|---|---|---|
| first plan version | 7.8 to 14.3 s | 4.9 to 7.8 s | 4.3 to 6.9 s |
| peak resident memory | 1,938 to 1,961 MB, which is its limit | 845 to 969 MB | 782 to 827 MB in 25 s |
| CPU in the first 35 s | 35 s | 23 to 25 s | |
| nodes' full reports | 180 to 750 a second, with no end | none | none |
| members marked down | 0 | 0 | 0 |

The two changes were not timed apart. In the first version every census was of full size for as long as anything changed. That took 65% of the core for good, and peaked at 1,055 MB.
Warm summaries now get a quarter of a census. The live heap was 330 MB, nearly all of it the plan, its usage and connections. The rest of the peak is the collector's room.

## Costs

- A new leader takes about 40 s to count a plan of that size. Until its turn, `plan` shows a summary as warming, with no bytes. If the budget is full, the leader admits nothing until it has counted nine tenths, for a minute at most.
- A change reaches the planner about a second later than it did.
- Every member has a second connection to the leader.
- A gateway that makes a report with no leader still fetches every holding at once.
- It has not run with 1,000 real nodes.

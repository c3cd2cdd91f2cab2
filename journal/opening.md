# 20,000 dashboards in a minute

## The problem

A version had room for 5,000 additions, and came every ten seconds. I expected that to be the limit, and built `internal/bench/headroom` to see what lay behind it. docs/internals/planner.md describes it.

It was not the first limit. With 200,000 panels on 16 gateways, the start commit had planned **12,562 summaries after 180 s**, and its versions were not even full. The leader's core was 87 to 99% busy.

| cause | how I knew | cure |
|---|---|---|
| The leader kept 200,000 unripe shapes, least recently used out. Dashboards come round in a cycle, so just above that number nearly every shape is forgotten before its next miss | Planning was under 1% of the profile | A table of 8-byte hashes with two times each holds every shape. Only 50,000 keep their keys |
| A gateway reported 500 new shapes a second and dropped the rest. With 16 gateways nearly every miss is some gateway's first | The code; the old journal admits it | The rest go as hashes. The leader's reply asks for the key at the third miss |
| The balancer rated every team for every node that was a little heavy, with two new maps each time | 51% of the leader's CPU | No maps, a quarter of the nodes at a time, and fewer assignments in large fleets |
| 5,000 changes in ten seconds | | A round decides once, and publishes many versions |
| `reflect.DeepEqual` of the map | 8% of the idle leader at 4,096 shards | `Map.Equal`. A test changes each field by reflection |

## Many small versions, and not one large

A version of 50,000 is about 12 MB on every node at once, and a large version has toppled a leader before. I did not build it. With versions of the old size every existing bound holds.
That needed three more things.

- A member kept 2 MiB of deltas, which is one such version. One that was two behind would get the whole plan, which the leader encoded just to learn its size. History is now compressed, and sizes come from it.
- Further versions wait while over a tenth of the members lag.
- The cap had also kept a round from spending the budget on estimates. Beyond its best 5,000, a round may now take half of what is free on each node.

At first a new round came every ten seconds regardless. With 250,000 ripe shapes, deciding took 3 to 6 s of each ten. A round now finishes its versions first.

## What a node pays

I considered giving each node only its shards' part of the plan. But members restore the plan to controllers that have lost their disks, relay it, and get new shards at any time. The whole plan is 13 MB of a node's heap, so it stays.
The costs were elsewhere. A node decoded every leaf, with its regular expressions, only to pack it again. It now checks the key's structure and reads its equalities. I have no figure for the old way at this size, since the old leader never got there.
Folding the log encoded the whole plan twice in memory. It is now streamed into the compressor, and a log of mostly additions is not folded: the node's peak went from 128 MB at 166,000 summaries to 76 MB at 203,000.

## Runs

One each, on four cores of a shared machine. The harness changed on the way: until the fifth row the controllers had one thread but no core of their own, and the worst wait in rows two to four also counts summaries that were later replaced.

| build | panels, opening | leader's cores: idle, opening | wait: median, worst | |
|---|---|---|---|---|
| start | 200,000, 60 s | 0.46, 0.87 | 182,128 never served | |
| hashes, many versions, `Equal`, fewer assignments | the same | 0.28, 0.49 | 9, 65 s | |
| and the balancer's turns, telemetry every 4 s | 250,000, 60 s | 0.17, 0.43 | 10, 38 s | After a kill, the next leader took 0.70 cores for 40 s |
| the same, 4 gateways, and 10,000 shapes a second that never repeat | the same | 0.15, 0.40 | 10, 63 s | All served; 203,295 summaries; 35 MB of digests |
| the same, twice | 250,000, 10 s | | 33 and 34, 82 s or more | **An election in both** |
| on its own core, one thread | the same | 0.18, 0.45 | 31, over 70 s | slowest call to the leader 630 ms |
| four threads on that core | the same | 0.16, 0.47 | 31, over 70 s | 354 ms |
| and rounds that finish, twice | the same | 0.47 and 0.44 | 28, over 72 and 79 s | 355 and 285 ms |
| the same | 250,000, 60 s | 0.19, 0.47 | 10, 61 s | 275 ms. Tests ran beside it |

Raft's lease is 700 ms, so I take the elections for the queue on Go's one thread, as in leader.md. I did not trace one, and the run with one thread on its own core had none. A controller now runs at least four threads, so that the kernel does the choosing.

**Real processes**, one run: six nodes, three gateways and a controller on four cores. 40,000 different panels of three series each were asked every 30 s, each time on another gateway. All were answered from summaries at their fourth request.
None of 240,000 answers was refused or wrong. I did not run the old build there.

## Left open

- **The worst wait is 61 s, and more if all open within 10 s.** In that run successive rounds admitted 100,000, 85,000, 17,000, 14,000, 12,000 and 11,000. The rule of half holds back the shapes of the fullest nodes, although all fit in the end.
  The mock charges 8 kB for every holding, so its estimates are probably further off than real ones. Further rounds without the ten seconds' pause, while the budget is not full, would shorten the tail.
- The leader peaks at three times its live heap, near its limit. It has not run with 400,000 summaries.
- With a full budget, still only 5,000 shapes compete in a round.
- Heartbeats are JSON, and every map version copies the list of shards on every member.
- Mocks share one decoder, so relays and witnesses are not loaded. It has not run with 1,000 real nodes.

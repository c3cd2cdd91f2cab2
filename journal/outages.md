# A fault costs only its shards, and a stop costs nothing

Each problem was shown by a script of another model's, with real processes on one machine.

## Readiness

Two of 42 nodes died that shared 72 of 1,024 shards. All 60 probes of `/-/ready` failed, on both gateways, which still answered 44% of the queries.
A load balancer can only choose among gateways, so the useful question is whether another would do better.

| option | why not, or why |
|---|---|
| stay ready for good | A gateway that is cut off keeps its share of the traffic. |
| leave out the shards that the map shows down | The map lags a fault by seconds, and with no controller it never changes. |
| **count the shards that answer, and compare with the other gateways** | It needs no controller, and the best gateway always stays. A gateway that reaches no other steps aside if it lacks most shards, since a shard answers on one side only. |

Only the last was built. A check takes seconds while shards are down, and probes often time out after one, so a probe repeats the last verdict after 0.5 s.

`status` had blamed the survivors, because a waiting shard was a "trouble" of whichever node reported it. Reports now have three kinds: a node's own troubles, waits of shards,
and notices about senders. Notices do not fail `status`, which had kept a rolling restart from ending at the series limit. A node is named as missing only if neither the leader nor the gateway hears it.

## Starting after a careful stop

Six nodes got SIGTERM a second apart, and five came back. Half of the shards stayed down, where a kill of everything cost 5 s. The first node of each shard had handed over, which
leaves a view of two, and a restarted replica cannot tell its disk from an older copy.

| option | why not, or why |
|---|---|
| tell operators to stop the controllers first | It works, but supervisors stop things in any order. |
| never hand over | Every restart of a node would hold writes for 3 s, and a slow stop still ends in views of two. |
| **seal the log at a clean stop** | Only a disk from after a process' end has its seal. If the view still names that process, this one log has all that committed. |

A seal proves nothing in a view of three, where peers can confirm a later process under the old token (`TestASealProvesNothingInAViewOfThree`).
Nor does it before the view of two has opened. A new leader must also rule out that the missing node went on with a third under a view that the controllers have lost.
Hearing every other node [turned out not to do that](independent-record-of-faults.md#seals), so a seal helped only while the leader stayed, until views got [arbiters](arbiters.md). The simulation mixes such stops with old disks and lost controllers' logs.

## A stop that waits

A stopping node stays while fewer than two sound copies would be left. The hard part is to let a whole cluster stop all the same. It stays only for a peer that is not stopping,
so nodes that are all signalled never wait for each other. It also goes once no gateway is up, or no controller has led for 5 s, which is what stopping three machines in turn comes to.
The price is that a stop during an outage of the controllers is not held back.

Two nodes that are signalled together must not both go, or both stay. "The lower id goes" is wrong, since the higher may have decided to go a moment earlier.
So the lower goes only once the higher has said that it stays. `TestOfNodesThatStopTogetherOneGoesOrAllDo` plays 500 orders.

With seals and this wait in place, the script still failed: it signals everything a second time, which killed a waiting node unsealed. Operators will do the same, so a second signal now seals first.
Writes then went on 4.9 s after the start, as after a kill. A supervisor's SIGKILL during the wait still leaves no seal.

## Two zones that cannot reach each other

Six nodes and three gateways stood in three zones, with packets between a and b dropped. No request failed, but only 68% of panels came from summaries: none at b's gateway.
It could ask only c's nodes, which are the cold third replica of some shards. A third replica stood in only for a node that was down, and b's were up, though out of sync.
Now it also stands in for one that has got no further for 30 s. In one run each, the three periods of 20 s after the cut had 68, 67 and 68% before, and 70, 80 and 100% after.

## A backlog after a restart of everything

This is open. Six nodes, two gateways and three controllers were killed for two minutes, under 15 panels a second and a scrape every 2 s. Each line is one run, and no answer was wrong.

| cores for all processes, and series | senders caught up after | slowest query | refused |
|---|---|---|---|
| four, 48,000 | about 11 s | 2.6 s | none |
| one, 144,000 | 40 s | 28 s | 263 of 435 |

In the second run no panel came from a summary in those 40 s. My reading is that writes go first and a backlog takes whatever they are given, so summaries cannot warm and panels stay costly.
A share of the cores that writes cannot take would test that. I did not build it. Only the second run had the [long queue of a cold start](bugs/k26-flood-becomes-established.md), and I did not measure its part.

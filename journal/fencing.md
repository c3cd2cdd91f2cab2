# Fencing views against any past of the controllers

`controller.md` left two things open: a log that is lost and later comes back could defeat the reign, and the reign had no simulation.
The rule is now package `cluster/fence`, without I/O, and `write/sim` runs it with the real protocol, `Map.Follows` and `Merge`.

## The model

The controller may start a term on any log that it ever had, older or newer, and writes at once. The product first waits to hear from
the nodes, so the model is harsher, and safety does not rest on that wait. Nodes crash, pause and are cut off, but keep their maps.

## Options

| option | why not, or why |
|---|---|
| leap only when a member is not fenced, by 64 to 4,096 (as it was) | With all fenced the new view took the next epoch, which a lost log could hold too |
| give each view its reign, and order views by reign and then epoch | An epoch could then go back on a node, and logs and handshakes compare epochs only |
| put the reign in the epoch's upper bits | 65,536 elections would end the cluster |
| add 1,000 for each reign since the view before | Chosen. The later reign's rival always has the higher epoch, and there is room for 4 million elections |

Two terms that did not know of each other could have one count. A member now takes only one reign of each count, as a Raft server votes once.

## What I got wrong

I argued on paper that the leap, and counting a view's dropped member in the fence, closed the gap. The first 1,000 seeds agreed.
The next 8,000 had four stale reads, none of which needed a second loss.

- **One member of two is no fence** (seeds 2,213, 3,885, 4,896 and 6,150). A view of a and b can add c and then drop b, and commit with b
  knowing nothing. An old log then fenced b alone, which was "all but one", and gave it a view that outranked the real one. The old code had
  this too, behind its wait for most nodes. Now two members must be fenced, or written off. The price is that a shard which is down to
  two copies, and loses one across an election, waits for it or for the operator.
- **A lost view can hide a view of two.** {a, b, d} may be a view that nobody ever took. So a proposal names the members of the last view
  that its proposer saw open (`View.Prior`), and those must be fenced as well. That replaced the rule for the dropped member.
- **A joiner's lease.** The script for that rule failed with the rule in place. A lost view came back to a, which had been left behind,
  and to its joiner d, and the two gave each other leases with no controller involved. A joiner now has none until its view opens.
- **A drop from a view that only its joiner holds** would go the same way. A view that has not opened now loses a member only once the others
  have it. I found this one by argument, and then wrote its script.

| planted | caught by |
|---|---|
| every node counts as fenced | a random seed, as a stale read |
| no leap | a random seed, as a cluster that does not heal |
| `Prior` ignored | `TestALostViewThatComesBackIsNotBuiltUpon` |

Seeds 1 to 37,000 passed at b21f750, and 1 to 12,000 again at f13af80.

Not covered: a node's map going back together with the controllers' log. A node that has forgotten a view counts as fenced.

## A lost node and two restarts: waiting is the only safe thing

The view is {a, c}, since b was down and has been dropped. Then c falls silent, a restarts, and b returns. Take two histories.

1. c is destroyed. a's disk is good, and has every acknowledged write.
2. a and c acknowledged one more write. Then c was cut off, and a came back on a copy of its disk from just before that write.

Each has at most one lost disk, so the promises cover both. The write went through no controller and not through b. So a, b and the
controllers have the same bytes and hear the same messages in both, and must do the same. In the second, answering omits an
acknowledged sample, and writing forks the log. So they must wait in both, until c returns or someone who knows more says that it will not.
That is `tidemark decommission`. `TestALoneRestartedCopyCannotTellALostPeerFromAnOldDisk` plays the two.

The ways out all change a premise. Trusting a's disk gives up "an old disk catches up before it answers". A mark of a clean stop is in the
copy too. Telling a third party of each write is a third copy. Never dropping b gives up writes within 5 s. A timeout is the same guess, later.

## Plan versions after an old disk

A member used a version once half of its live witnesses had it, and a restarted one asked a fixed circle of eight, of which one may be
silent. With one witness up, or witnesses from outside the circle, the two need not meet. A member now also needs two of the circle (one,
if it has under three), which is the quorum that the restart assumes. `TestAVersionInUseIsOnRecordWithTheCircle` tries every set of down nodes
among 1, 2, 3, 4 and 11. The circle is spread evenly over the zones, so that losing one cannot take seven of eight.

The price: with two of four nodes down, a restarted third answers no reads until one returns or is decommissioned. I chose the promise over that.
Two cases remain, in `docs/limits.md`: a witness that has lost its disk as well, and a circle that has wholly missed the nodes that replaced it.

Both were looked at again, on paper, and left. In each, everything that the restarted member can hear is just what it would hear had it
never gone further, so a rule that stops it also stops an innocent restart.

| rule | why not |
|---|---|
| use no plan after a restart until a controller vouches | It closes both. But a gateway that restarts while the controllers are down then answers no query, to protect a number in a triple fault. |
| hear all eight | One dead node blocks that restart, and two lost records still get through. |
| a witness that has not caught up itself counts as silent | After a power cut with no controller, each waits for the others. And catching up restores its own version, not its records of others. |
| record on three of the circle | It survives one lost witness but not two, and three nodes could not apply a version. |
| keep the old circle until two of it have the new map | A member that a controller has restarted from an empty disk does not know its old circles, so the controller would have to run the hand-over for every member. Not simple. |

## Witnesses that doubt themselves

The table above judged each rule alone, and two of them together work. A restarted witness *doubts* its answer about a member until a
controller has vouched for it, or until it has *recalled* that member: asked it, while it was using a plan, how far it had got. A doubtful
answer still records a claim, but counts as silence for a member that is catching up. The recall is what the earlier look missed. Without
it, one restart with no controller would leave a node doubtful for good, and the second restart in the same circle would hang.

| case, with every controller down and the member on an old disk | before | now |
|---|---|---|
| one witness has lost data and the other is silent | an older version | it waits |
| one witness lost data in an earlier restart, while the member ran | an older version, if the other is silent | the recall has restored the record |
| a node and a gateway restart together (`restart-alone`), or all members in turn | start | start |
| the member and a witness restart together, and another witness is down | start | it waits for that one or for a controller |

The last row is the price. Reads gain no message: a recall is about eight small calls for each node that starts with no controller.

My first rule (f8a0fa0) allowed one doubt or silence in all. It passed 50,000 seeds in which *every* member's disk could go back, and
`restart-alone`. But `TestPromiseVersionedWithNobodyToAsk` restarts all nodes with no controller and requires them to find their plan,
and under that rule they waited for good. So hearing every witness is enough too, doubts or not. The simulation now has two disks
that go back, and catches a witness that never doubts.

**What remains.** In each case the member hears exactly what it would after an innocent restart that must succeed.

- The member's disk and those of all who recorded its version go back together, and no other node of its circle got that version.
  That is three disks (two in a cluster of three nodes) and a half push. It looks like a power cut. f8a0fa0 closes it, at the price above.
- Its disk is from before new nodes entered its circle, only those recorded the version, and all of the old circle have missed both
  it and the newer map. A witness cannot tell that from a quiet cluster whose controllers died. A hand-over between circles would close it,
  but the member would have to keep its old circles on the very disk that goes back.

The other limit also stays: the controllers' log and a node's map going back together. A node that has forgotten a view looks fenced.
The only witnesses of that view are the shard's other members, so the rule would need all three and not two, and then one dead node would
stop its shards from failing over after each election.

## The hand-over between circles

The second case above is closed. My objection had been that the old circle would have to be kept on the disk that goes back. It does, and that
is no fault: an old disk names an *older* circle, and all that is needed is a chain from every older circle to the present one.

A member saves an *anchor* with each map: the last circle that it has handed over to. When the map gives it another circle, it uses no further
version until two of the anchor (one, of under three) have that map on disk. Then the new circle becomes the anchor. A restart with no controller asks both, takes any
newer map that they have, and asks again. So it walks the chain. Reads gain nothing, and a join costs about eight small calls for each member whose circle it enters.

| other way | why not |
|---|---|
| derive all past circles from the order of joining | Every start would need two live nodes in each, the founders included, for ever |
| the controller admits a node as a witness in two phases | A restarted member would have to ask the circle of every subset of the waiting nodes |
| the anchor in a file of its own | A copy of the disk could have the old anchor and a map two changes on, and ask neither of the circles that know |

`TestOldDiskFromBeforeNodesJoinedNeverGoesBack` plays the case with real agents, and fails without the rule. The price: a cluster of three that has
lost two nodes and gets two new ones applies no version on the third until the two are decommissioned. Its shards wait for that anyway.

**No single lost disk now takes a version back.** What remains needs two or more at once, with every controller down, and cannot be closed:

| case | the innocent history that looks the same |
|---|---|
| The member's disk and those of all who recorded its version go back | Take the moment of those copies, and cut the power then. Every running process has the same bytes in both, and the version exists only on disks that are off. `restart-alone` and `TestPromiseVersionedWithNobodyToAsk` require a start |
| The member's disk is emptied, it joins a new circle that the old one never hears of, and then an old copy of its disk returns | The emptied process cannot know the copy's circle, since any eight nodes of the past could be it. The copy and its circle see a cluster that stood still |
| The controllers' log and a node's map go back together | As above: the view exists only on the silent member |

More recorders would raise the number of disks that must go back, and never remove the case: whatever set must record a version, copy that set's disks first.

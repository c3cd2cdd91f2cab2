# Arbiters for a view of two

**The problem.** A new leader could change a view of two only after hearing both members. So [a careful stop](bugs/clean-stop-needs-every-node.md) was worse than a kill, and one stall before the loss
of the leader's machine stopped shards until an operator came. The reason is in [fencing](fencing.md): b can add d and drop a, with a knowing nothing, and the controllers can then lose that.

| option | outcome |
|---|---|
| Hear all nodes but one | Built earlier, and [removed](independent-record-of-faults.md#seals). The log may have forgotten d (13 of 20 seeds lost a write), or d its map (11 of 20). |
| Seal the controllers' log at a clean stop | On paper: an old copy of a sealed log has the seal too. |
| The dropped node c is the only arbiter | On paper: if c and then a die, b could never go on with a new copy, which it does today. |
| Any node that was a member when the view was made | On paper: the leader must then hear all of them, so a second missing node anywhere stops it. |
| **The view names up to four nodes** | Chosen. |

The first option only changed whom the leader hears. Quorums must meet, so the member that goes on needs a duty too.

**The rule.** The controller drops a from a view of a and b only once a, or one arbiter of b, has a later view on disk. So a new leader that has fenced a and all arbiters of b knows that b has not gone on.

- Two arbiters are outside both members' zones, and serve both. One more in each member's zone serves the other. So a leader needs nobody in the missing member's zone, and a shard can lose a node while the third zone is down.
- An arbiter counts only with the folder that the view names. That answers the emptied disk.
- The arbiters are named when the view shrinks, and are kept until a larger view has committed. A view of two from level 1 never gets any, since a rival may already have left it.
- Heartbeats named the map in memory. An arbiter could then have forgotten it in a crash, so they now name the saved one too.

**Evidence.** `TestRandomRivalsFromAViewOfTwo` lets each member try to go on in turn, under any past log, among 4 to 7 nodes with mixed zones. Seeds 1 to 12,000 pass.
Without the duty, seed 402 has a stale read (`TestGoingOnWithNoArbiterIsCaught`).

**Cost.**

- Suppose that two of only three nodes are down, and an operator adds a fourth. The last copy used to go on with it, while the leader stayed. Now it waits until one of the two returns or is decommissioned, as `status` says.
  No rule among the nodes can give both: to the two that were away and an old log, that history looks just like the careful stop. In a larger cluster that takes the loss of a and of all arbiters of b.
- Going on alone waits for one arbiter's heartbeat.
- A view of two has up to four more ids in the map. No write or query does more.

As before, a node's disk that goes back to a snapshot of its block device, together with the controllers' log, defeats the fence.

# A member can report an older plan version, or wait for its witnesses (open)

**Found by** an earlier model, by argument. Two tests show it, and are expected to fail.

**How it shows.**

- `TestAMemberWhoseWitnessesGoBackWithItKeepsItsPlanVersion`: a gateway and the two nodes that recorded version 2 go back to old disks, the third node never had it, and no controller runs. The gateway uses version 1. Its answers are right.
- `TestAMemberAppliesAVersionWhileSevenOfItsCircleAreDown`: with seven of its eight witnesses down, a member applies no version, although the controller is up.

**Why no fix keeps the other promises.** In the first, every running process has the bytes that it would have after a power cut at the moment of those disks. Queries must go on then, with no controller, and each answer must name a version.
The second is the price of keeping the first that narrow: a version recorded outside the circle cannot be found by a process whose disk is old, so a single old disk would take it back.
Say the member applied version 2 on the word of the controller and of nodes outside the circle. Then those are cut off, the seven return with version 1, and the member restarts on a disk from before.
It hears just what it would if version 2 had never been made, and there it must start. Waiting keeps the answers right, under the version that it has, and ends when the seven return or are taken out of the map.

**What was weighed.** Using no plan until a controller vouches closes both, and stops all queries after a restart with the controllers down. Answering on the exact path meanwhile still has to report a version, and 0 is older too.
A larger circle moves the second case to more nodes, and makes each restart without a controller wait for more. [Fencing](../fencing.md) has the earlier options. A witness that is up but fails is [replaced](deaf-zone-freezes-plan.md).

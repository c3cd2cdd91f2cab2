# A second `accept-loss` undoes a deletion that the first had repeated

**Found by** the model that tested the changes to replication. It is a gap in [accept-loss-undoes-delete](accept-loss-undoes-delete.md).

**How it shows.** A node copies a shard while that waits to repeat a deletion, and stops. The other copies are then lost too. 600 of 600 deleted samples came back, in three runs of three.

**Cause.** A receipt has the position at which the deletion first committed. The copy's log ends in a later epoch, so it passes for one that has it.

**Open.** No fix was tried. A log would have to say that it is still to be redone, and from where.

**Test.** `TestKnownASecondLossUndoesARepeatedDeletion`.

# One new node that no one could reach stopped every rebuild

**Found by** the model that tested the control plane. A node with a wrong `--advertise` stayed up with 64 moves that never ended, and a node that died later was not rebuilt.

**Cause.** A move had no deadline. Its target stayed the lightest node, so every repair chose it and then waited for its throttle.

**Fix.** A node that is up and has [got no further](dead-disk-never-rebuilt.md) for 30 s is stuck. The moves to it are called off, `status` names it, and it is tried again after a minute or a restart.

**Test.** `TestANewNodeThatCopiesNothingHoldsUpNoRebuild`.

**Cost.** Each new try can hold a rebuild up for 30 s. If the source is at fault, the target is named.

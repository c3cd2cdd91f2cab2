# A zone that was cut off during a decommission answered without acknowledged samples

**Found by** the model that tested the control plane.

**How it showed.** A moving shard had four members, two of them in a zone that was then cut off with a gateway. The other side acknowledged writes after 7 s,
while the two went on answering exact queries under each other's leases.

**Cause** and **fix** are those of [decommission-power-cut](decommission-power-cut.md). The leaving node passed for written off, so the view forgot that it had been
dropped, and dropped the second too.

**Tests.** `TestLeavingNodesThatAreCutOffAreNotBothDropped`, `TestTwoLostMembersMustBeWrittenOff`, and `TestOfTwoMembersBothMustBeFencedOrWrittenOff` for the fence.

**Cost.** Such a shard's writes wait for the cut to heal, unless the two are [twins](zone-lost-during-move.md).

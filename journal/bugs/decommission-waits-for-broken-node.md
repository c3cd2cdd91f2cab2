# `decommission` never ends if the new node cannot hold shards

**Found by** a model that tested repairs. It was still waiting after 180 s, and had named no cause.

**Cause.** The command knew only of nodes that are down, and of lack of room.

**Fix.** The status marks a node that the leader has given up on as `stuck`. If none of the leaving node's shards moves meanwhile, the command ends with that node's troubles. The shards still wait, since two copies in one zone need the operator's word.

**Tests.** `TestADecommissionNamesWhatOnlyAnOperatorCanMend`.

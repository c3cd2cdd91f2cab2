# Losing a zone with half the nodes and the leading controller stopped writes for 30 s

**Found by** the model that tested the control plane, with four nodes in three zones.

**Cause.** A new leader wrote nothing until it had heard more than half of the live nodes, or had waited 30 s.

**Fix.** It writes the map once it has heard, for 1.2 s, from as many members of every view as the fence asks for. The script's writes then waited 3.0 s.
The plan still waits under the old rule, judged by the map that the leader inherited. My first version judged by the newest map, in which the leader had itself marked the zone down,
and so vouched for the plan after 4 s. The test caught that.

**Test.** `TestANewLeaderTakesViewsWithoutAZoneThatHadHalfTheNodes`. No cost.

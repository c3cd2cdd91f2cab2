# A cluster whose folders were copied to new machines never started

**Found by** the model that tested the fixes to replication. 0.2.0 started; the [rules for replaced nodes](replaced-node-keeps-granting-leases.md) made it worse.

**How it showed.** With three controllers and old addresses that time out, no node was admitted in 12 of 14 runs. The leader changed every 4 s.

**Cause.** A leader admits no one at a new address for its first 4 s, and stepped down after 4 s without an admitted node. And a request counted for only 2 s, while a refused node spends longer than that on the dead controllers of its map.

**Fix.** A leader that has had such a request within 15 s is not deaf, and stays. A request stands until a process is heard under that id. Nodes that were cleared to move together do not wait for the first of them to get in.
Without that last part the script took 39 to 47 s. With it, 6 of 6 runs were ready in 6 to 16 s.

**Test.** `TestALeaderStaysForAClusterThatMovesAndAdmitsItsNodesOneByOne` in internal/role/controller/leader, which fails without either of the first two parts.

**Cost.** A leader that really is cut off just after such a request hands over up to 15 s later. If the leader changes between the first admission and the rest, those may need [the operator's word](two-nodes-wait-for-each-other.md).

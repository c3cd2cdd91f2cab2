# A cut that rejects packets passed for the end of a node's old process

**Found by** the model that tested the core. It is a gap in [replaced-node-keeps-granting-leases](replaced-node-keeps-granting-leases.md).

**How it showed.** A firewall rule that rejects cut off two nodes and a gateway, and one node was replaced at a new address with an empty folder. 48 of 48 writes got 204, and the far gateway answered without them.

**Cause.** The leader took a refused connection to the old address, or another member's answer there, for proof that the old process had ended. Any hop can refuse a connection, and an address can be given away while its last holder runs.

**Fix.** Only two things prove it: the caller has the very folder, or it listens at the same address in the same network. Otherwise the other members of its views must shun the old process first. The script's writes now get 503.

**Test.** `TestANodeIsNotReplacedWhileItMayBeCutOffWithAnother`. It had asserted that a refusal admits the node, and now asserts the opposite.

**Cost.** A node that comes back at a new address without its own folder takes some seconds longer, even if its old process has ended. If a second node is silent, it waits for that one or for the operator's word.

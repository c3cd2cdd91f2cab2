# Controllers that swapped addresses never got their seats right

**Found by** the model that tested the control plane.

**How it showed.** Two controllers came back at each other's addresses, ran, and showed as down for good.

**Cause.** Raft lets no two seats share an address, so neither could move first. Besides, a controller kept the address at which another had once answered, and preferred it to the leader's own word.

**Fix.** A seat whose address another member has taken moves to a placeholder first, unless its member still answers there. The leader's address is the one that it gives, and a remembered address is dropped once its member calls from its seat's.

**Test.** `TestControllersMayComeBackAtEachOthersAddresses`, with two and with all three.

**Cost.** One more log entry for a swap.

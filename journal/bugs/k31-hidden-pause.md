# A pause that is hidden from the lease clock, and a single node's damaged log (open)

**Found by** earlier models, as arguments. Both now have tests that are expected to fail.

**A hidden pause.** `TestALeaseLapsesOnAClockThatLosesTime`. A replica whose clock stood still answers under what is left of its lease, up to 3 s, if no frame from a peer reaches it first and a gateway with an old map asks it.
No lease can prevent that, because nothing on the machine shows that time has passed. The one cure is to confirm every read with a peer, which adds a round trip to each. That was not tried.
Clock rates over 5% apart are the same case.

**A single node.** `TestASingleNodeKeepsTheEntriesThatFollowDamage`. It answered from 17 of 32 entries after one flipped bit. The damaged entry has no other copy, and later ones may use refs that it defined.
Refusing for good would lose the shard's older samples too. No fix was tried.

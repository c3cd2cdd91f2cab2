# A flipped bit on a primary stalled every copy of the shard

**Found by** the model that tested disks. A new node fetched the same damaged file every second, until the source's next scrub.

**Cause.** The source sends a file's bytes unchecked, and the receiver told no one that they failed their checksum.

**Fix.** The receiver tells the source, which reads the shard's files at once and reports what it finds as a scrub would. A backup then takes over and serves the copy. A failed read or cut at the source does the same.
Asking the scrubber was not enough: it can be hours into a pass.

**Test.** `TestTheSourceOfACopyThatFailsItsChecksumLooksForDamage`. **Cost.** One unpaced read of the shard for each such failure.

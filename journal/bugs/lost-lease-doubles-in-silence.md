# A load that lost its lease left two replicas in one stream, and exited with 0

**Found by** the model that tested the changes to imports.

**How it showed.** A restore's link stalled for 20 s as it began to write. Another took [the lease](unnamed-loads-at-once.md) and filled the plain stream, and the stalled writes then landed there too. 200 scrapes had up to 400 samples.

**Cause.** Nothing tied a write to the lease. The load began again in a spare stream, and checked only that one afterwards.

**Fix.** A load's write names its holder. Once the whole body has come, the gateway reads the leases and answers 503 if that one is gone. It renews one that has less than half its term left.
A load that has begun again also reports any stream that has both its own samples and another replica's, and exits with 1.

**Cost.** One read of shard 0's registers for each write of a load under a lease. Not measured.

**Later.** A gateway that took over 7.5 s from that check to storing the write still let it through. [Tickets](../unnamed-loads-tickets.md) closed that.

**Tests.** `TestAWriteThatOutlastsItsLeaseIsRefused`, `TestNoWriteOutlastsItsLeaseWhereverItStalls`, `TestALoadReportsAWriteThatHasOutlastedItsLease`.

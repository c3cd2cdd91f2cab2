# A zone that is lost as a reader joins stops that shard's writes

**Open.** **Found by** the simulation, in the work that was [set aside](../set-aside.md).

**Cause.** A view that grows has the slack of the smaller one until its commit is known. So a view of five can drop only one member, and a zone has two.
Backups learn of an idle shard's commit half a second late.

**The fix that waits.** That work has one, with a review and its measurements, in its own file of this name. It adds `View.Zones`, and changes which leases a member counts.
It was never meant to run beside 0.4.0. A view whose members count leases by different rules needs its own argument and simulation, so it has not been taken over yet.

**Test.** `TestKnownAZoneThatIsLostAsAReaderJoinsStopsWrites`.

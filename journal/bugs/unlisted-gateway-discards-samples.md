# A gateway that the map does not list discards samples after `drop remove`

**Found by** the models that recorded clients under faults and followed up doubts. A gateway was cut off from the controllers until they took it out. Then 41 of 80 samples that got 204 after `drop remove` were never stored.

**Cause.** A gateway goes by its copy of the settings for 4 s. A command skipped the wait for that lease if every gateway in its own map had answered.

**Fix.** A gateway has the lease only while it is sure that the leading controller lists it, which is for 3.5 s after an admitted heartbeat. Otherwise it reads the settings for each request. A command asks the leader for the list after its change has committed, and waits the lease out if the leader or a listed gateway is silent.
With no lease, a gateway discards a sample only on the word of the settings' own shard.

**Two holes in that fix.** The script still failed on `queries unblock`, since a block was judged before the lease was. And the model that tested this fix lost 15 of 15 samples at a running gateway that had just been decommissioned, which leaves the map at once.
Now a query is refused only by a copy within its lease, and the first command that sees a new departure waits the lease out. `TestAnEditWaitsOutTheLeaseOfAGatewayThatHasJustDeparted` shows the second.

**Options that lost.**

| option | why not |
|---|---|
| Every command waits 4 s, and leaves a notice on every shard | A script that sets 1,000 tenants would take over an hour, and no drop rule could be added cleanly while any shard is down. |
| Gateways enrol in a register | It is a new format, and the fix must work before `finalize`. |
| A short lease for all | Every request would wait whenever shard 0 fails over. |

**Cost.** While no controller leads, each request waits for one read of shard 0, which concurrent requests share, and a command takes about 5 s. If shard 0 is silent too, a request waits for up to 3 s, and a write that a drop rule matches gets 503.

**What is left, by reasoning.** Take a gateway that has been cut off from the controllers for minutes together with most nodes of some shard, and that reaches neither shard 0 nor a gateway with the change. Its queries go by the old retention and blocks. It discards nothing.

**Tests.** `TestSettingsHoldAtOnceOnAGatewayThatTheMapDoesNotList` and `TestAMemberIsSureOfItsListingOnlyWhileItsHeartbeatsAreAnswered`.

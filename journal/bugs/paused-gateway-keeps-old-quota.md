# A gateway that had missed an edit went by the old quota

Found by a model that tested the fixes of tenants. After a pause, new series got 400 far below the raised quota, and samples within the new retention were hidden. A cut link did the same.

**Cause.** An edit passed over gateways that did not answer, and those trusted their copy at any age.

**Fix.** A 400 takes a quota that was read from shard 0 after the request came. For all else the copy has a lease of 4 s, which an edit waits out if a gateway is silent. While shard 0 is silent, asking it and the other gateways renews the lease, but only for a gateway that reaches some shard. A query that began with no lease is checked after its read, and gets 503 if the quotas have changed.

**Tests.** `TestAGatewayThatMissedAnEditGoesByTheNewQuota` failed 2 of 3 times without the fix, since the gateway's own read can win. The cut was tried by hand, once.

**Cost.** While a gateway is down, each edit takes 4 s, also those of a restore. Writes that are over the quota share one more read of shard 0. When shard 0, the controller and the other gateway were paused, the slowest query of another shard took 0.29 s, against 0.06 s before.

## A gateway with nobody to ask

One that had missed the edit, and then reached neither shard 0 nor another gateway, could not tell that there was one. Refusing would stop its queries whenever shard 0 is down.

**Fix.** From feature level 2, an edit that a gateway has missed leaves its version on every other shard. While shard 0 is silent, a look reads one of those. If it finds a newer version, queries get 503 until the gateway has it.

**Cost.** Such an edit logs an entry on every shard, and gets 503 if one is down, though it is stored. While shard 0 is down, each gateway asks 32 shards a second.

**Test.** `TestAGatewayWithNobodyToAskUsesNoOldRetention`, which was the test of the open bug.

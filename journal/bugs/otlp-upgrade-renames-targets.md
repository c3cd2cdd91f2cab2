# The OTLP series that the upgrade renames counted twice for five minutes

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** 20 s after the upgrade a sum of 7 read 14.

**Cause.** [A fix](otlp-up-split.md) changes the instance of scraped loopback targets, as [another](otlp-bare-loopback-id.md) does for ids with no port. The old series got no stale markers.

**Fix.** The old instance follows from the resource alone. An upgrade restarts every gateway, so only points up to 15 minutes after a gateway's start can meet an old sample. For each of those the gateway sends the old
series' key, and its shard adds a stale marker if a query would find the series then. So no series is begun, and the order of a backlog does not matter. An instance such as `localhost` may still be another sender's, and is ended only while 0.2.0 was its last writer.

**Test.** `TestATargetThatTheUpgradeRenamesCountsOnce` and `TestAnIDWithNoPortEndsItsOldSeriesUnlessAnotherHasItNow`. On real processes, both kinds of resource kept their count of series through an upgrade and a kill of every member.

**A later fix.** A series that now keeps a replica's label was left out, since its old series may be a pair's by remote write. It is now ended like one of 0.1.0: by a guess, and only if nothing has written it since the upgrade.
`TestTheUpgradeEndsASeriesThatLackedAReplicasLabel` shows it.

**Cost.** For 15 minutes after a gateway starts, a request with such a resource takes one more round, with one more float for each sample. Not timed. Log entries have a new role.

# Two replicas' loads that began together shared a stream

**Found by** the model that wrote [the choice of a stream](../unnamed-loads.md).

**How it showed.** Ten scrapes had 20 samples, and the later command exited with 1.

**Cause.** Both looked before either wrote.

**Fix.** From level 2, a load holds a lease on its tenants from before the comparison until after its last write. The leases are one register, so no controller is needed.
A load whose lease another has taken, as after an outage, begins again.

**Cost.** Unnamed loads of one tenant no longer run side by side. After a killed one, the next waits up to 15 s. A load needs shard 0.

**Open.** Remote write with no name takes no lease and compares nothing, so its backlog can still join the other replica's import. A shard sees one such sample at a time, and
"a late sample of the imported Prometheus" and "the other replica's scrape" are then the same bytes. The first must be shown. Moving samples later, once their beat shows, would need an entry that takes acknowledged samples out of a stream. That was not built, and [a stream for a load's last hours](../unnamed-loads-tickets.md#the-last-three-hours) hides samples.
The comparison after the load reports it. [Writes that outlast their lease](lost-lease-doubles-in-silence.md) were mended later.

**Tests.** `TestReplicasLoadedAtOnceWithNoNameCountOnce`, `TestOneLoadHoldsATenant`, `TestKnownAnUnnamedBacklogJoinsAnImportOfTheOtherReplica`.

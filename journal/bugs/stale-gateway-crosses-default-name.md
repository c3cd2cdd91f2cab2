# A gateway that had missed a renaming mixed two tenants

Found by a model that tested the fixes of tenants. A gateway was paused while `anonymous` became `shop`. It then stored 10 of 10 writes of `anonymous` as shop's, and showed shop's series in 10 of 10 of its queries. A cut link did the same, also one to the controller alone.

**Cause.** A gateway resolved a name by its own map, however old.

**Fix.** The name has a lease of 3 s, from when a process asked the leader, or else most nodes of some shard, for a newer map. The controller waits for as long before the new name holds. While a renaming is pending there is no lease, and each request that names a tenant asks first.

Two ways lost on reasoning. Refusing the old name while a renaming is pending would stop its senders for as long as a shard or the controllers are down. Sending the name to the nodes would change every request's message, and miss the routes that a gateway answers by itself.

**Tests.** `TestAGatewayThatMissedARenamingKeepsTenantsApart` failed 3 of 3 times without the fix. Both cuts were tried by hand, once each.

**Cost.** A renaming takes 3 s longer. Heartbeats renew the lease, so only with no leader does a request wait for a round trip to the nodes, once in 3 s.

**Not covered.** The lease needs a monotonic clock that runs through the pause. Only the primaries are known to have the pending map, and other nodes have 3 s to get it.

# `accept-loss` passes over a damaged manifest in silence

**Found by** the model that tested the operator's tools, from an earlier tester's lead. After two syncs all nodes lost their disks, and each shard's last manifest was truncated. One `accept-loss --yes` opened the shards from the save before, and nothing named the manifests.
The next save built on that, so putting them back did nothing: 2,400 of 4,800 saved samples were gone. 0.4.0 does the same.

**Cause.** `Chain.Head` gives the last manifest that can be read, and says whether there is a later one. A restore looked at that, and a loss did not.

**Fix.** After a loss, a shard goes on from its latest save in any bucket that the cluster has had. If something that cannot be read may be a later one, it waits until an operator gives that up too. That also mends [a loss just after a change of bucket](loss-ignores-former-bucket.md).

**Cost.** Such a shard needs a second `accept-loss`, even if a node's own log is later than the manifest, since a damaged manifest has no position. Before `upgrade finalize` there is no second one, so the operator must put the manifest back or remove it.

**Tests.** `TestALostShardWaitsForItsDamagedManifest` and `TestALostShardCanGiveUpItsDamagedManifest`.

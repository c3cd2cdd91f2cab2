# A deletion never freed one node's full disk

**Found by** a model that tested replication. One of three nodes filled its 48 MiB and was dropped. After a deletion its peers had 0.1 MiB, and it kept 44 MiB and stayed in 0 of 16 views, across a restart too.

**Cause.** A shard was forfeited only when applying a deletion failed. A full node does not get that far: it cannot log the entry, nor put a copy beside its old files.

**Fix.** While writes fail with `ENOSPC`, a node asks the primaries of the shards that it is out of (`replica.whole`). It deletes its copy, and the links of a failed import, if the shard is whole on two others, has deleted samples since
the node's checkpoint, and has not gone on without entries that the node knows to have committed. That happens beside the disk's loop, which may be stuck on the log, and once for each deletion. The script's node rejoined all 16 views.

**Not tried.** Deleting every such copy of a full node. With no deletion it would fill up again for ever, and lose an old copy for nothing.

**Tests.** `TestADeletionFreesTheDiskOfANodeThatFilledItAlone` in internal/write/host, and `TestRandomFaultsWithForfeits` in internal/write/sim.

**Cost.** A whole copy of each such shard, however little was deleted.

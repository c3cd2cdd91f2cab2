# A node whose disk filled alone never deleted its expired files

**Found by** the model that fixed [full-disks-never-expire](full-disks-never-expire.md).

**Cause.** It was dropped from its views, and then got no entry that moved its floor.

**Fix.** A full node deletes the files that are below the map's floor, in the shards that go on without it. It writes no manifest, so that takes no space. The shard then counts as damaged, and is mended by a copy, which keeps the other files.

**What lost.** Treating the files as expired and replaying the log. Entries from before that floor would be applied otherwise than on the peers, which is how [replicas came apart](early-retirement-splits-replicas.md).

**Test.** `TestANodeThatFilledItsDiskAloneDeletesItsExpiredFiles` in internal/write/host. It was not run on a disk that was really full.

**Cost.** Such a shard is of no use in a recovery until it has been copied. It was out of date already.

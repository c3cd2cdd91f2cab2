# A panic in one request ends all three nodes

**Found by** the model that tested keys, through [a matcher that panicked](negated-wildcard-panics-nodes.md). One tenant's deletion ended every node, and a logged one did so at each start.

**Cause.** It was a rule that a panic in writing ends the process, so that its log restores it. That suits a fault of one machine. But all copies apply the same entries, so a bug in applying one is met by all, and again in each replay.

**Fix.**

| where | a panic costs |
|---|---|
| vetting an entry before it is logged | that entry, which is refused |
| preparing a deletion | that deletion, which is then not logged |
| applying an entry | that shard's copy, which fails as a damaged one does |

The shard's lock marks the shard as damaged before it lets a reader in, so no read or checkpoint has half an entry. The scratch memory of that entry is not used again, since all shards share those.

**What stays.** An entry that panics on every copy stops its shard until the bug is mended. The log, the protocol and the table of keys have no guard: they hold locks that all shards share, and a hang would be worse than a restart.

**Test.** `TestAnEntryThatPanicsCostsOnlyItsShardsCopy` plants a panic under the lock and one before it. The two guards in the host have no test of their own, since no request is known that panics there.

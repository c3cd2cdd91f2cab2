# A lost shard with a damaged object stayed down

**Found by** the model that checked the bucket.

**How it shows.** After `accept-loss` the shard waits, and `status` names the object.

**What has changed.** [The scrub](remote-samples-are-not-scrubbed.md) saves such an object again while the nodes have it, so the damage must be younger than a pass.

**Designs that were rejected, unbuilt.** If each member skipped the object, the shard would have other samples at the same position. Caches, and a member that had read it whole, would then disagree.
A restore's seed gives a new position, but also ends all moves and repeats no deletion, which is wrong beside live shards. A member's older copy may also have the very samples that loading would give up.

**Fix.** Once every member has reported such an object, `accept-loss` counts the shard again, and names the object. With `--yes`, a new view says which manifest to load and what to skip, so all members load the same.
They end the copy with an entry of a new epoch, and the view has the old position from which to repeat deletions. If the state is what is damaged, the shard takes an earlier manifest, or a node's own log if that is later, or begins empty.

**Cost.** One command for each damaged object of a shard. The shard no longer descends from the bucket's head, so it is saved again only after `bucket sync --overwrite`.
A node's older copy is still replaced, even if it has the damaged object's samples.

**Tests.** `TestALostShardGivesUpOnlyItsDamagedObject`, with a deletion after the last save, `TestALostShardGoesOnThoughAllOfItsBackupIsDamaged` and `TestDamageCountsOnlyOnceNoMemberCanGoOn`.

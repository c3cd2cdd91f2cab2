# A lost shard with a damaged object stays down

**Found by** the model that checked the bucket. **Open.**

**How it shows.** After `accept-loss` the shard waits, and `status` names the object. `TestKnownALostShardWithADamagedBackupStaysDown` shows it.

**What has changed.** [The scrub](remote-samples-are-not-scrubbed.md) saves such an object again while the nodes have it, so the damage must be younger than a pass.

**Designs that were rejected, unbuilt.** If each member skipped the object, the shard would have other samples at the same position. Caches, and a member that had read it whole, would then disagree.
A restore's seed gives a new position, but also ends all moves and repeats no deletion, which is wrong beside live shards. A member's older copy may also have the very samples that loading would give up.
A fix needs a view that names the skipped objects, with a new epoch and the old position from which to repeat deletions.

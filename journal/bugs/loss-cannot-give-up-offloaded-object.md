# `accept-loss` could not give up a missing object of offloaded samples

**Found by** the model that tested imports and restores. 0.4.0 has it too.

**How it showed.** With `--local-retention`, all nodes lost their disks, and an object of old samples was missing. The shard opened, and a second `accept-loss` found no loss. Queries of those times got 503. `bucket sync --overwrite` and a deletion of those times exited with 3.

**Cause.** The load after a loss does not read a remote file's samples, and only a shard that waits [can give up an object](loss-with-damaged-backup.md).

**Fix.** That load looks for each such object in a listing and checks its size, as a restore does. One that a former bucket has is not missing.
This needs level 2: a member of 0.4.0 would not miss the object, and all must.

**Cost.** The shard waits for a second `accept-loss`, where it used to serve its other samples at once.

**Open.** An object of the right size with wrong bytes still passes. Reading every object would find it, but would keep each lost shard down while all its members download its whole history. That was not built.

**Tests.** `TestALossGivesUpAMissingObjectOfOffloadedSamples`, `TestKnownALossCannotGiveUpAnOffloadedObjectWithAWrongByte`.

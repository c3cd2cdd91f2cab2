# `accept-loss` cannot give up a missing object of offloaded samples

Open. **Found by** the model that tested imports and restores. 0.4.0 has it too.

**How it shows.** With `--local-retention`, all nodes lose their disks, and an object of old samples is missing. The shard opens, and a second `accept-loss` finds no loss. Queries of those times get 503. `bucket sync --overwrite` and a deletion of those times exit with 3.

**Cause.** The load after a loss does not read a remote file's samples, and only a shard that waits [can give up an object](loss-with-damaged-backup.md).

No fix was tried, for lack of time.

**Test.** `TestKnownALossCannotGiveUpAnOffloadedObject`.

# Full controller disks cost the leader within seconds

**Found by** the model that tested the controllers. It is a cost of logging the reported commits, in [all-disks-go-back-a-little](all-disks-go-back-a-little.md).

**How it showed.** With 1,024 shards under writes, every controller's disk was filled to the last byte. There was no leader within 5 s, and `retention 1d --yes --now` exited 3. Before that change the leader still led after 70 s, and was lost only at a large change of the map.
Writes, queries and `delete` go on, and the controllers return once there is room.

**Cause.** The clock's entry, every 5 s, carries every shard's commit, so the log's file soon needs new pages.

**Open,** but the log now has [a reserve](../capacity.md#three-known-issues). At first no fix was built; these were weighed by reading.
- To log only the commits that have changed saves nothing while every shard takes writes.
- To log them less often, or not at all, lets a new leader resume a shard without acknowledged writes, which is worse.
- Room that the log reserves ahead would help, for as long as it lasts. That changes how the Raft store allocates, and there was no time left to test it under faults.

**Test.** `TestKnownRetentionCannotBeLoweredWhileTheControllersDisksAreFull` in e2e. Its fault fails every write to a file, so it shows the refusal, but not how much sooner a real disk brings it on.

# A node whose disk had died, but whose process ran on, was never replaced

**Found by** the model that tested disks. With every write to its file system failing, the node was dropped from its views, and 12 of 16 shards stayed at two copies.

**Cause.** Only a node without heartbeats could be lost.

**Fix.** The leader also counts for how long a node has been out of views that want it, and have a live primary, without getting further. Getting further is joining a view, or a rise
in what it reports to have copied or replayed. A copy that fails counts for nothing, nor does a process younger than 10 s. After `--rebuild-after`, a node that is out of more than half of its shards is lost.
One broken link between two nodes therefore does not lose both, and a long copy is given all the time it needs.

**Tests.** `TestANodeThatBeatsButDoesNoWorkIsRebuilt` and `TestANodeThatIsGettingFurtherIsGivenTime`.

**Cost.** A node that takes longer than `--rebuild-after` to open its shards has them rebuilt. The count is in the leader's memory, so an election starts it again.

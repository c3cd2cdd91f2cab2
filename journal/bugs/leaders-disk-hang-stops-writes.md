# A leader's hung disk stops all writes

**Found by** the model that tested repairs. Members stayed with the hung leader.

**Cause.** Only the main loop of Raft ended a term, and it was what waited for the disk.

**Fix.** Among three or more voters, a leader whose write is 2 s old sends no heartbeats and answers no member as the leader. A disk that has lately been slow gets up to 20 s. The cost is an election after such a stall.

With only that, writes waited 5.9 s in one run. A leader with nothing to commit did not notice the hang until the node on its disk was to be dropped. So it now writes a key of its log's file each second, and writes waited 4.5 s in one run on a loaded machine. In another they waited 29.6 s, while the one disk under all three was saturated by other work. That fits the 20 s for a slow disk, but was not traced.

**Tests.** `TestALeaderWhoseDiskHangsStepsAside`, `TestALeaderWithNothingToCommitFindsThatItsDiskHangs`.

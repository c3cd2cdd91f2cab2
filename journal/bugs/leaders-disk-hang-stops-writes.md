# A leader's hung disk stops all writes

**Found by** the model that tested repairs. Members stayed with the hung leader.

**Cause.** Only the main loop of Raft ended a term, and it was what waited for the disk.

**Fix.** Among three or more voters, a leader whose write is 2 s old sends no heartbeats and answers no member as the leader. A disk that has lately been slow gets up to 20 s. Writes waited 5.9 s in one run. The cost is an election after such a stall.

**Tests.** `TestALeaderWhoseDiskHangsStepsAside`.

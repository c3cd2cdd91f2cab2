# After two controllers had come back with old disks, the third won an election and never led

**Found by** the models that tested replication and kept the record of requests. The cluster had no leader for good in 3 of 6 runs, with every controller ready.

**Cause.** The two elected a leader that cut the third's log below what it had applied. Raft skips entries at indexes that it has applied, so the barrier that opens that member's term was never answered.

**Fix.** A member stops, sets its log aside and catches up as an empty one, if a leader of its term or a later one sends an entry that contradicts an applied one, or says that its log is shorter than that.
The second also covers entries that the member has compacted, and two leaders of one term. In 6 of 6 runs of the script one controller did so, and a leader followed.

**What lost.** A time limit on the barrier. The member would win again, with the same state.

**Test.** `TestAMemberStartsAgainIfItsLeaderLacksWhatItHasApplied` in internal/role/controller/consensus.

**Cost.** Until that member has caught up, the group cannot spare another.

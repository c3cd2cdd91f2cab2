# An edit that never committed overwrites a confirmed one

**Found by** a model that tested the history of clients' requests. Across a failover of shard 0, 1 to 3 of 6 confirmed edits of rules or quotas were lost.

**Cause.** A replica showed registers that it had applied, but that had not committed. A failover cut one off. The gateway that had seen it took the shard for one that had gone back, and wrote it again.

**Fix.** A replica shows changed registers only once the last entry that wrote one has committed. So a gateway's copy holds only committed versions.

A backup learns of a commit after its primary, so such a read can wait for that. While shard 0 can commit nothing and its last put is in doubt, a gateway that lacks that put cannot bring its copy up to date. Showing the last version known to have committed was rejected: a backup cannot tell whether the later one has been acknowledged.

**Tests.** `TestARegisterIsShownOnlyOnceItHasCommitted`, `TestEveryReplicaLearnsOfACommitAndOfNoLaterOne`.

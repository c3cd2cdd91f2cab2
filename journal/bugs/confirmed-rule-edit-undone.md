# An edit that never committed overwrites a confirmed one

**Found by** a model that tested the history of clients' requests. Across a failover of shard 0, 1 to 3 of 6 confirmed edits of rules or quotas were lost.

**Cause.** A replica showed registers that it had applied, but that had not committed. A failover cut one off. The gateway that had seen it took the shard for one that had gone back, and wrote it again.

**Fix.** A replica says when its last put is not known to have committed. A gateway shows such versions until its next read, but never saves them, writes them again or passes them on.
A backup learns of a commit after its primary, so a read waits up to 0.6 s for that.

**Failed attempts.** Refusing such a read [stopped alerting](uncommitted-put-stops-alerts.md). Showing the last version known to have committed was rejected: a backup cannot tell whether the later one has been acknowledged.

**Tests.** `TestARegisterIsInDoubtUntilItHasCommitted`, `TestAVersionInDoubtIsShownButNeverKept`, `TestEveryReplicaLearnsOfACommitAndOfNoLaterOne`.

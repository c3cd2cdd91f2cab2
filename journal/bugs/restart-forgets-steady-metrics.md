# A restart at the series limit forgot which metrics were steady

**Found by** the model that tested disks.

**How it showed.** After a rolling restart at the limit, 4,226 of a steady metric's 11,184 new series were stored, and the runaway metric grew by another sixteenth of the limit.

**Cause.** The ledger was only in memory, learned nothing while the node was full, and took its first census for the time when the node had room.

**Fix.** A node that is near its limit keeps the ledger in the small file `series-limit`. With no such file, or when shards arrive, it judges by the times of samples: a group that has not grown in the last minute is steady, unless the node is full and the group has over half of it.

**Test.** `TestARestartAtTheLimitChangesNoAllowance` and `TestANodeThatGetsFullShardsLetsASteadyMetricRollOut` in internal/write/quota, and `TestARestartGivesARunawayNoMoreRoom` in internal/write/host.

**Attempts and guesses.** Deriving all from the store was put aside on paper. Under churn a steady metric's series are the youngest, so the order of births blames it for the runaway's growth. The rule for a node without history is a guess: a runaway of under half of the limit that has been held back for a minute can double there.

**Cost.** A full node writes and syncs the file when what it knows changes.

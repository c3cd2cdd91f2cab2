# A restore of a cluster's own backup by 0.3.0 warned of a second replica

**Found by** a model that tested restores.

**How it showed.** The command said that both replicas might now count, and advised a deletion. The answers were right.

**Cause.** The upgrade had stored a pair's held samples, which lay between the backup's. Any late sample after a backup did the same.

**Fix.** If the backup is the cluster's own, and the same stream still has some of its samples of a series, the stream is the backup's. Other samples in it are then no reason for doubt. Another replica's steady scrapes still count as such.

**Test.** `TestARestoreIntoItsOwnClusterDoubtsNoLateSample`.

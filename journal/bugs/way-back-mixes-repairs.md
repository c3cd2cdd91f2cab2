# 0.5.0 showed a repaired rule's old and new series together

**Found by** a model that tested the operator's tools.

**How it showed.** `sum(busiest)` was 1 before a repair and 5 after it. Restored by 0.5.0, it was 6.

**Cause.** A backup had the revisions as ordinary streams. 0.5.0 took them for a standby replica, so it filled holes with the added series and ignored the markers that ended others.

**Fix.** A page has the repaired times twice. The revisions and the samples that they replace are in frames that earlier releases skip. What queries show is in frames that this release skips, unless the cluster is at level 2.

**Not chosen.** Only hiding the revisions. It is less code, but 0.6.0 skips the same frames as 0.5.0, so the way back to it would have lost every repair.

**Cost.** Repaired samples take twice the room, and count twice among a backup's samples. After the way back, `dedup=false` no longer shows what was replaced.
If 0.6.0 restores such a backup into the cluster that it came from, it reports the repaired samples as conflicts, and the cluster's stay.

**Tests.** `TestAPageHasBothARepairsStreamsAndItsResults`, `TestAClusterOfAnEarlierReleaseRestoresABackupWithEverySetting`.

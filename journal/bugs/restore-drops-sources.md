# A restore forgot which replica 0.3.0 had imported

**Found by** the model that stored 0.3.0's fixture.

**How it showed.** After a restore and a further import of the same replica, 40 of 81 samples were shown.

**Cause.** A restore skipped the frames of sources. A backup of an upgraded cluster did not even have them.

**Fix.** From level 2 a backup reads that record, and a restore sends it after its samples.

**Cost.** A backup makes one more look-up for each series and page.

**Tests.** `TestStoredFolders`, `TestABackupOfAnUpgradedClusterKeepsTheReplicasOfItsImports`.

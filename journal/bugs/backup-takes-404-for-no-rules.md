# A backup took a proxy's 404 for no rules

**Found by** a model that tried other testers' leads.

**How it showed.** Through a proxy that routed only `/api/`, the backup was called whole and lacked all 5 rules.

**Cause.** Any 404 was taken for a release without rules.

**Fix.** The cluster's description decides. Rules came in the same release as streams, so a 404 from a cluster with streams fails the backup and names the path. The backup can then be resumed.

**Test.** `TestABackupThatCannotReachTheRulesIsNotWhole`.

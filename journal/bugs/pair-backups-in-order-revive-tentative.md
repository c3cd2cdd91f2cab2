# After a deletion, backups that were restored in order brought back a refuted failure

**Found by** the model that tested senders.

**How it showed.** As in [the other order](pair-older-backup-revives-tentative.md), a false `up` of 0 and a stale marker were back for good, beside the standby's success.

**Cause.** A load left out a withdrawn sample only while another was stored in its place. After the deletion none was, and the second restore removes nothing.

**Fix.** The record says whether the sample was a failure that a backlog refuted. A load leaves that out whatever is stored, but keeps a success of the same time.

**Tests.** `TestARefutedFailureStaysOutIfItsBackupIsRestoredFirst` and `TestARestoreKeepsASuccessAtTheTimeOfARefutedFailure`. The finder's script passes.

**Still open.** Any other sample that gave way comes back in that order, in the place of the one that replaced it: `TestKnownBackupsInOrderBringBackWhatGaveWayAfterADeletion`. The first restore cannot know whether a second will follow.
If none does, that sample is all there is of its scrape, and must be stored. Restore the newer backup first.

**Cost.** None measured.

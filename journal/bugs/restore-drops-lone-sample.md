# A restore left out a sample that was alone in its run

**Found by** the model that tested the last fixes for pairs, as a lead: one `restore --to` dropped a counter's only sample. The model that tested backup, restore and import then showed the same cause [at the edges of a window](restore-window-drops-edge.md).

**How it showed.** In 150 random histories of a pair, a few samples at a time were deleted and restored, and six lost one. Three had a sample alone in its run, beside a change of writer or a stale marker.
The other three lost a stale marker to [the rule for tentative samples](pair-restore-revives-tentative.md), which is another bug.

**Cause.** In a series that a pair writes, a run that adjoined stored samples off their beat passed for another replica's. A pair's own history is off its beat at each change of writer.

**Fix.** The manifest names its cluster, so the command says when it restores into that one, and adjoining samples are then no evidence. For any other cluster, each run's two ends are [recorded as loaded](import-source-not-on-record.md),
and a load with no label takes no such sample for evidence.

**Tests.** `TestPiecesOfABackupAreNotTakenForAnotherReplicas` and `TestARestoreBringsBackOneDeletedSampleOfAPair`.

**Cost.** Two more floats for each run of a restore into another cluster, or of an import with no label. If another replica's import has refilled a deleted range, a run of one sample is stored beside that.

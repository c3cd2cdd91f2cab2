# A deletion left series on some replicas only

**Found by** the model that tested the record of requests.

**How it showed.** A metric was deleted while its sender still added series. Afterwards one exact query gave 46, 60 and 44 in turn.

**Cause.** A replica listed the keys, then checkpointed and rewrote its files. A series born in between was in a rewritten file and not on the list, and applying the entry took that file for done.

**Fix.** Prepared files remember the keys that they were made without. Whoever uses them with more keys first gives up those that the new keys touch. The keys are also listed again after the checkpoint, so that this is rare. A shard is skipped only if no replica finds anything, so running a deletion again mends replicas that already differ.

The search for other state that does not follow from the log found metadata: each replica dropped descriptions by its own memory and number of shards. The primary's share is in the entry's stamp.

**Test.** `TestADeletionRemovesWhatWasWrittenWhileItPrepared` and `TestReplicasKeepTheSameMetadataWhateverTheirMemory`, in internal/store. `TestReplicasAgreeAfterDeletionsBesideNewSeriesAndCrashes` in internal/write/host compares the replicas under faults.

**Attempts and guesses.** Listing the keys after the checkpoint would not do alone, since a background checkpoint can add a file after that.

**Cost.** One more selection for each preparation. A replica with less memory than its primary keeps the primary's share of metadata.

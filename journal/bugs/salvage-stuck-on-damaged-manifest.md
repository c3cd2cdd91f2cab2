# After a loss, any damaged manifest of an old shard blocked a widened metric

**Found by** the model that tested the operator's tools. The damaged manifest had none of the metric. Its queries got 503, and the `widen --cancel` that `status` offered left 0 of 2,400 samples.

**Cause.** The search for the old shard's copy failed on each manifest that it could not decode.

**Fix.** It passes over those, with a line in the log.

**Cost.** If that manifest was the last to have the metric, the writes since the one before go with the loss that was accepted. The operator is not asked again.

**Test.** `TestADamagedManifestDoesNotHideAMovedMetricsEarlierSave`.

# One corrected series kept a restore from bringing back other metrics' samples

**Found by** the model that tested the operator's tools. 0.4.0 passes.

**How it showed.** After a backup, one series was replaced by one that was 4 s later, and part of another metric was deleted. The restore exited with 0, and 6 of 167 deleted samples stayed hidden.

**Cause.** One rival sent [all of a tenant's series](restore-leaves-samples-hidden.md) to a spare stream, which only fills holes.

**Fix.** A cluster's own backup has come from its streams. If that meets a rival, every series is compared by itself, and only those with evidence of another sender go to the spare stream.

**Not chosen.** Letting any load's series stay if it shares timestamps with the stream. Two replicas share those of cAdvisor and of their rules, so one's stale markers and values would land in the other's stream.
An import, or another cluster's backup, therefore still moves whole.

**Cost.** Such a restore reads the backup once more, and sends a query for each series that the cluster has too. Not measured.

**Test.** `TestACorrectedSeriesKeepsNoOtherFromBeingRestored`.

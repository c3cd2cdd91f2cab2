# A restore with --from or --to left out the samples at the window's edges

**Found by** the model that tested backup, restore and import. 0.2.0 did not have it.

**How it showed.** A pair wrote series on a beat of 60 s, with one gap in ten of 15 s. A range was deleted and restored, and 5 of 200 series lost the sample at an edge, with exit code 0.
Restoring two adjoining windows into a new cluster that the pair wrote to lost it in 4.

**Cause.** The window cut off the sample's neighbour. The shard had that neighbour, off the run's beat, and took it for another replica's since a pair was writing the series.

**Fix.** That of [restore-drops-lone-sample](restore-drops-lone-sample.md): an adjoining sample is no evidence if the backup is the cluster's own, or if that sample was loaded too.

**Tests.** `TestPiecesOfABackupAreNotTakenForAnotherReplicas` has both cases, and `TestARestoreBringsBackOneDeletedSampleOfAPair` runs the first on real processes.

# `--skip-damaged` on a shard's state undid a deletion

**Found by** a model that tested the bucket.

**How it showed.** 1,200 deleted samples came back, and 1,180 in sound objects were missing.

**Cause.** No file is of use without the state, which has the live series' labels. So the shard went back to the manifest before.

**Fix.** From feature level 2 the state is saved twice, and a restore takes either. If it finds neither, the command says to what time the shard would go back, and that this undoes deletions.

**Cost.** One more write for each save, of the size of the state.

**A first version** listed the duplicates among a manifest's `objects`. A script that reads manifests then took one for a file, so they have a list of their own.

**Test.** `TestAMissingStateUndoesNoDeletion` and `TestTheLossOfOneObjectCostsOnlyItsSamples`.

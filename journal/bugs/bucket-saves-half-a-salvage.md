# The bucket took half a salvage for a whole copy

**Found by** the model that tested the operator's tools.

**How it showed.** After a salvage, `bucket sync` passed, and a restore then had 742,742 of 1,001,000 samples, with no warning.

**Cause.** A manifest's grids meant both "has given series up" and "has its whole copy". For a member that is also a keeper, only the first is true while it gathers. Nor did it save again once it had gathered.

**Fix.** A manifest names the grids under which its shard is gathering, and has no copy for those. So it and the other shards await, and a cut steps back. Getting the copy makes a save urgent.

**Test.** `TestHalfASalvageIsNoBackup`.

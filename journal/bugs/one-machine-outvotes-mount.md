# One machine without the mount outvoted the nodes that had it

**Found by** a model that tested the fixes of moves and the bucket.

**How it showed.** Two of six nodes saved on their own disk, and `bucket` blamed the others.

**Cause.** Each start asked the first three nodes by id. Ids are addresses, so one machine had the majority.

**Fix.** No vote overrules [the folder that the map names](unmounted-bucket-takes-offloads.md). The vote that first names it asks the first, middle and last node.

**Test.** `TestOnlyAnOperatorTakesABareMountPointForTheBucket` and `TestThePanelHasNoNeighbours`.

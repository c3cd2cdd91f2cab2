# Moving the bucket stranded old samples in the former one

**Found by** a model that tested the bucket.

**How it showed.** With one of three controllers 30 s late, 2,440 of 2,440 samples went to the former bucket after it had been copied.

**Cause.** The cluster keeps the former URL until all controllers agree, and files went on leaving the nodes meanwhile.

**Fix.** A primary makes no remote file, merged ones included, while any controller names another bucket, or before a leading controller has answered it since its start.

**A first draft** only turned the local retention off. By the code, that still let merges replace objects, and did not cover nodes that start before all controllers.

**Test.** `TestNothingLeavesTheNodesUntilAllControllersNameTheMovedBucket`.

# Blocks that hold both replicas as series stored a scrape twice at their edges

**Found by** the second model that tested the operator's tools.

**How it showed.** After an import from a receiver of both replicas, 8 and 11 samples of 60 series lay under half an interval from another.

**Cause.** The two replicas' series raced in different lanes, so the winner could change with each block.

**Fix.** The import takes one replica's series from all blocks, and then the next's. Each block is opened once more for each replica.

**Test.** `TestBlocksThatHoldBothReplicasGiveTheFirst`.

# One named replica's import loses a sample where its beat changes at a block's edge

**Found by** the model that tested the last fixes for pairs. By the code, [an earlier fix](import-pair-two-scrapes-twice.md) caused it.

**How it showed.** The interval changed at the edge of a block, and the first scrape of the new beat was left out, in 6 of 1,500 random series. Without the label, and in 0.2.0, none was.

**Cause.** A named history that adjoins stored samples off their beat is taken for a second replica's, although those came from the same command.

**Fix.** The cluster [records whose each imported sample is](import-source-not-on-record.md).

**Test.** `TestANewBeatAtABlocksEdgeLosesNothing`.

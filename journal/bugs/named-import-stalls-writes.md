# Importing a pair's second replica took nodes to 1.7 times their memory

**Found by** the model that tested the changes to loads and to the series limit. Recording the sources of imported samples made it worse.

**How it showed.** Two blocks of 170,000 series took nodes of 256 MiB to 440, and another sender's writes waited up to 12 s.

**Cause.** A series with a late sample, or a recorded source, takes some 500 bytes until its next checkpoint. Checkpoints went by the size of the log, where that sample has a few.

**Fix.** A node counts those bytes, and checkpoints the shards that have most once they pass a sixteenth of its memory. The script then peaked at 295 MiB, with a longest write of 2.7 s, in one run.

**Test.** `TestALateSampleOfEachOfManySeriesBringsACheckpoint`, which fails without that.

**Cost.** [Filling a gap brings many checkpoints](gap-fill-checkpoints-every-scrape.md).

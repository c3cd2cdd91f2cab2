# Importing a pair's second replica took nodes to 1.7 times their memory

**Found by** the model that tested the changes to loads and to the series limit. Recording the sources of imported samples made it worse.

**How it showed.** Two blocks of 170,000 series took nodes of 256 MiB to 440, and another sender's writes waited up to 12 s.

**Cause.** A series with a late sample, or a recorded source, takes some 500 bytes until its next checkpoint. Checkpoints went by the size of the log, where that sample has a few.

**Fix.** A node counts those bytes, and checkpoints the shards that have most once they pass a sixteenth of its memory. The script then peaked at 295 MiB, with a longest write of 2.7 s, in one run.

**Test.** `TestALateSampleOfEachOfManySeriesBringsACheckpoint`, which fails without that.

**Cost.** A sender that fills a gap scrape by scrape, in over about a fifth of the series limit, has every shard checkpoint at nearly every scrape. The model that tested this fix sent 120 such scrapes
of 60,000 series to nodes of 128 MiB, on shared cores. A node made 1,970 checkpoints where 51e5966 made 29, used 245 CPU seconds for 82, and wrote 536 MiB for 27. It peaked at 127 MiB for 168.

# Filling a gap has every shard checkpoint at nearly every scrape

**Found by** the model that tested the fix for [named-import-stalls-writes](named-import-stalls-writes.md), which caused it. It is kept as that fix's cost: no sample was lost, and no write refused.

**How it showed.** That model sent 120 scrapes of 60,000 series, one by one and older than the series' newest samples, to nodes of 128 MiB on shared cores.
A node made 1,970 checkpoints where 51e5966 made 29, used 245 CPU seconds for 82, and wrote 536 MiB for 27. It peaked at 127 MiB for 168. The same samples in order brought no checkpoint.

**Cause.** A series with a late sample takes some 500 bytes until its next checkpoint, and a node checkpoints once those pass a sixteenth of its memory. By calculation that is a fifth of the series limit.
Each checkpoint frees what the next scrape makes again.

**Not changed.** Without those checkpoints a node goes beyond its memory, which is the worse bug. Nothing else was tried.

**Test.** `TestALateSampleOfEachOfManySeriesBringsACheckpoint` shows the checkpoint. None asserts a cost.

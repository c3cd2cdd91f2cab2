# Importing both replicas stored the scrape at a hole's end twice

**Found by** a model that tested the operator's tools. [An earlier fix](import-block-by-block.md) caused it.

**How it showed.** The second replica's last sample in a hole lay 2 s before the first's next, and `increase` was 1,051,411 for 3,000.

**Cause.** A sample on the beat of the one before it passed for the same Prometheus' missing scrape, and was never judged against the one after.

**Fix.** It must be on the beat of both. A named run that has no stored sample within it is now judged too, if it comes within half an interval and 10 s of a steady beat, as when a hole ends at a block's edge.

**Test.** `TestBothReplicasBlocksGiveEachScrapeOnce` in internal/store/pair puts the edge everywhere, for six offsets.

**Cost.** Each run of a named import reads up to about 16 stored samples on either side.

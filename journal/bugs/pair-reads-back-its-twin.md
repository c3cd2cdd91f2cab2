# The standby of a pair that read back counted every scrape twice

**Found by** the model that tested that fix. It was a regression from [letting a sender read its history](writer-reads-no-history.md).

**How it showed.** Over ten scrapes of 100, `sum_over_time` gave 1000 on the preferred replica and 2000 on the other.

**Cause.** A matcher on a replica's label selected the samples that queries see, which are mostly the preferred replica's. The other merged those with its own, which have other timestamps.

**Fix.** It selects that replica's own stream, as `dedup=false` does.

**Cost.** A replica no longer reads its twin's samples in its own holes, nor history that was imported with no replica's name.

**Test.** `TestASenderReadsItsOwnSeriesByItsExternalLabels`.

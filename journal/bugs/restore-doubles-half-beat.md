# A restore doubled a pair's scrapes that are half an interval apart

**Found by** the model that tested this round's fixes of loads. [The fix for a sender's late samples](restore-drops-beside-own-samples.md) caused it.

**How it showed.** Replica a's history was backed up and deleted, the range was refilled from b with no label, and the backup was restored. Where b scrapes midway between a's scrapes, all 60 were stored beside b's, with exit code 0.

**Cause.** With no pair writing and no source on record, samples midway between stored ones were taken for the same sender's. But a load with no label is marked only at its ends, and a retired pair leaves no mark.

**Fix.** They count as the same sender's only if the backup itself has two successive scrapes at the shorter interval, within eight samples, of which the cluster has neither. Otherwise they are judged as another replica's,
and those left out are `guessed`, so every run exits with 1. To store them as `may_repeat` was rejected: that cannot be undone, and a second run would exit with 0.

**Test.** `TestARestoreDoesNotDoubleAReplicaThatScrapesMidway`, which fails without the fix. Its first version also wanted a's last sample before a change of writer left out. That one is stored, since the backup's next sample is no neighbour to judge by.

**Still open.** A backup has 0, 30, 60, 90 and 105 s, and the cluster has 15, 45 and 75 s. That is one sender with three late samples, or a pair that changed its writer at 105 s and a refill from the second that ends before then.
The bytes are the same, and all are stored. `TestKnownARefillThatEndsAtAChangeOfWriterIsDoubled`.

**Cost.** Where a right guess leaves the samples out, the exit code is 1. A lone sender of which exactly every second sample came late has its others left out, also with exit code 1.

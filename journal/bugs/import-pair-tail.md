# The last sample of a second replica was stored beside the first's

**Found by** the model that tested the operator's tools.

**How it showed.** After importing both replicas, a histogram series of 17, 33 or 49 scrapes, or a float series of 1,025, had one sample more.

**Cause.** The loader cut series into runs, a shard judges each run alone, and a run of one shows no other replica.

**Fix.** The loader joins a last sample to the run before it. For a series that has only one sample in a block, the run says whether it had a replica's label, and is then judged by the stored interval.
Sending the previous sample again as context was rejected, because the reply could not say which of the two was left out.

**Cost.** A bit in each run of the log. **Test.** `TestImportOfBothReplicasStoresEachScrapeOnceAtAnyLength`.

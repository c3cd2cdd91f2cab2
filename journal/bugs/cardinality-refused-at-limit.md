# `cardinality` got 422 on a node at its series limit

**Found by** the model that fixed [restore-refuses-live-series](restore-refuses-live-series.md), whose script suddenly reported no series.

**How it showed.** With nodes of 80 MiB on 24 cores, `status/tsdb` answered "the query needs more than 10 MiB on one node" throughout a restore. On three cores it had answered.

**Cause.** Each worker counts every pair of a label and a value, at about 170 bytes, and a query may have 187 bytes for each series of the limit. So a runaway label, or the same pods on many workers, did not fit.

**Fix.** From three quarters of that memory on, a worker keeps only the pairs that its reply would list, and adds the rest to their labels' samples and sketches.

**Test.** `TestCardinalityNamesARunawayWhoseValuesDoNotFitInMemory`, which gets the 422 without that.

**Cost.** The count of a pair that was dropped and later turns out large falls short, as it does across nodes. Up to 10,000 metrics and jobs stay exact.

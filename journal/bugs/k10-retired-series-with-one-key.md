# A new series was merged with a retired one of the same key

**Found by** a model that reviewed the store, by argument. No run has met it: two label sets with the same 80 bits of SHA-256 take about 2^40 hashes to find.

**How it showed.** In a test that changes a series' labels under its key, the next series with that key took over the retired one's samples.

**Cause.** Labels were compared only against a live series.

**Fix.** A series that returns is compared with the labels in limbo or in the files' catalogs, and refused like a live collision if they differ. A series whose samples are all below the floor does not count, so replicas that have compacted differently agree.

**Test.** `TestASeriesIsNotMergedWithARetiredOneOfTheSameKey`, in internal/store.

**Attempts and guesses.** A search for each returning series would be quadratic when a fleet comes back, since a catalog is ordered by time. It is read once for each entry and metric.

**Cost.** An entry that brings series back from the files reads their metrics' catalog pages from the end of their last lives on, under the shard's lock. That was not measured.

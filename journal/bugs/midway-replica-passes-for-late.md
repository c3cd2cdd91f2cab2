# An unnamed replica that scrapes exactly midway passes for late samples

**Found by** the model that wrote [the choice of a stream](../unnamed-loads.md).

**How it shows.** Ten scrapes have 20 samples, and the command warns.

**No fix exists.** The cluster has a series at 1 s, 61 s, 121 s and so on, and a block has it at 31 s, 91 s and 151 s.

| history | right count in ten minutes |
|---|---|
| two replicas scrape each minute | 10 |
| one sender has a sample every 30 s, and every second one came late or was backfilled | 20 |

The bytes are equal. `TestStoredFolders` has the second history, and the choice goes to it because it hides no sample. A pair with a second target has another offset there, which decides.

**Test.** `TestKnownARestoredReplicaExactlyMidwayPassesForLateSamples`. An import now [stops and asks](import-exits-with-0-after-a-loss.md).

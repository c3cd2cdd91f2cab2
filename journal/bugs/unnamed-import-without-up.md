# A load with no name missed another replica outside its sample of series

**Found by** a model, which listed it among the known issues.

**How it showed.** Ten scrapes had 20 samples, with no warning.

**Cause.** Besides `up`, a load compared only 128 series, whether or not the cluster had them.

**Fix.** Every series is looked up in the index, 50 at a time. Series with equal timestamps are of the same scrapes, so they are read only until one has shown whose a stream is.

**Wrong guess.** One verdict for each set of timestamps seemed enough. On a second run the first series is then found only in `~unnamed-2`, and the plain stream passes for free. So each stream needs its own.

**Cost.** One look-up for 50 series, for the metrics that the cluster has. A series with timestamps of its own takes a query, if the cluster has it near those times.
The check after the load at first did the same. With 240,000 such series it had not ended after 90 s, so it takes a sample again.

**Test.** `TestAnUnnamedImportFindsAnotherReplicaInAnyOfItsSeries`.

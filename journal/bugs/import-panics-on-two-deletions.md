# An import panicked on a series with two deletions

**Found by** the model that tested the changes to loads, with a random test against Prometheus' querier. 0.2.0 has it too.

**Cause.** Prometheus' library cuts a series off at the end of a read by adding an endless deletion, and indexes past its list if that touches any deletion but the first.
We asked for such a cut at the log's newest sample, and at the cluster's retention when counting what is too old.

**Fix.** The first read ends a millisecond later, and the second reads to the end.

**Test.** `TestASeriesWithTwoDeletionsIsReadFromALogAndFromABlock`, which panics without either half.

**Cost.** A block that the retention cuts is read whole to be counted.

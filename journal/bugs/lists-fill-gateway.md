# A long list of series took a small gateway to ten times its memory

**Found by** the model that followed a lead: not every caller of `Gatherer.Samples` sets `MaxBytes`.

**How it showed.** Three nodes of 3 GiB held 12,000 series with 15 KB of labels each. Three `series` requests at once took a gateway of 128 MiB to 1,194 and 1,440 MiB of anonymous memory in two runs, and three for
a label's values to about 500. All got 422 in the end.

**Cause.** Look-ups and raw samples were charged once a reply had arrived and been decoded. Only leaves were charged when a node offers its reply. And for all three, a call that had been hedged was fetched with no charge.

**Fix.** All are charged at the offer, look-ups and samples at what they will take once decoded. Hedged calls count too: the larger of their sum, with no shard twice, and that of the others. The same requests now peak at 39 and 7 MiB.

**Tests.** `TestListsAndSamplesThatCannotFitAreNeverFetched` and `TestAReplyThatHasBeenHedgedIsChargedBeforeItIsFetched`. Each fails without its half.

**Attempts and guesses.** The first half alone left 1,289 MiB, since nodes that build such a list are slow enough to be hedged. The lead itself was not shown on real processes: a range selector went by a leaf, and `info` is
not enabled. `MaxBytes` would not have helped look-ups, and an equal share for each node would refuse a query whose series are on one.

**Cost.** None measured. A reply of which a hedge has already brought some shards is fetched uncharged, and thrown away; to count it would refuse a query that fits.

## Nodes of 80 MiB that peaked at 123

Not reproduced, and how that figure was taken is not on record. With 45,000 live series, the backfill of two pinned summaries and a load of history up to its 503, such nodes peaked at 69 MiB of anonymous memory, and at 77 with
`GOMAXPROCS=24`. Their whole resident size, which includes the program and other mapped files, reached 101 and 110. The promise of 1.5 times `--memory` is checked on the former.

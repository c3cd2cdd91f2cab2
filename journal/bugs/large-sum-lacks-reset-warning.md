# A large sum of counter histograms lacked the warning about resets

**Found by** the model that fixed [the other annotations](k9-warnings-differ.md).

**How it showed.** `histogram_count(sum(h))` had the right values, but no warning about conflicting counter resets, if its raw samples did not fit on the gateway.

**Cause.** The engine marks a sample by all that it has read of that series since the range began, so only the engine can tell, and the shards had done the sum.

**Fix.** A series' marks depend on no other series, and only one that resets can have the mark that collides. So the gateway asks the shards for `resets` over the whole range. With none, the answer is complete.
Otherwise the engine reads the series that reset one at a time, and then others of their groups, until two marks collide. That covers `sum`, `avg`, `sum_over_time` and `avg_over_time` within one leaf.

**Test.** `TestALargeSumOfCountersHasTheWarningAboutResets`.

**Where that search cannot decide** the warning was still missing: in `sum(a) + sum(b)` or a sum of sums, in a group that mixes kinds of sample, and where the list of series does not fit or has two that differ only in name.
The engine now marks all the series then, in shares by their hash, and the gateway keeps a byte for each group and step. A sum's mark follows from that byte in any order of its terms.
The query runs again with those marks on its leaves, so the engine itself warns of the additions above them. `TestALargeSumOfSumsHasTheWarningAboutResets` and `TestALargeSumOfMixedKindsHasTheWarningAboutResets`.
`TestRandomSumsOfLargeCountersHavePrometheusWarnings` tries nested forms, and the crossing of gateways has lost its excuse.

**Attempts and guesses.** Two ways were put aside unbuilt. Slices of time lose the mark of a reset that follows a long gap, and do not help a wide instant. Marks on the shards cannot be kept in a summary.

**Cost.** Such a query also scans its selector once on the exact path, whatever answers its values, and its trace does not show that. It then makes a read for each series that it looks at.
Where many reset and none collide, that is all of them, in turn. Not timed.
Where the search cannot decide, all the selector's raw samples pass through the gateway. What happens if they do not fit has [its own entry](histogram-sum-refused-after-one-reset.md).

**Where the search is given up,** for memory or time, the answer was silent about it. It now has a line in `infos`: `TestASumOfVeryManySumsSaysThatResetsAreUnchecked`.
The missing warning stays open: `TestKnownASumOfVeryManySumsIsNotCheckedForResets`. At the timeout the only other choice is to fail a query whose values are whole, which [was reported as a bug](reset-warning-times-sum-out.md).

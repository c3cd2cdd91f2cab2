# A large sum of counter histograms lacked the warning about resets (partly open)

**Found by** the model that fixed [the other annotations](k9-warnings-differ.md).

**How it showed.** `histogram_count(sum(h))` had the right values, but no warning about conflicting counter resets, if its raw samples did not fit on the gateway.

**Cause.** The engine marks a sample by all that it has read of that series since the range began, so only the engine can tell, and the shards had done the sum.

**Fix.** A series' marks depend on no other series, and only one that resets can have the mark that collides. So the gateway asks the shards for `resets` over the whole range. With none, the answer is complete.
Otherwise the engine reads the series that reset one at a time, and then others of their groups, until two marks collide. That covers `sum`, `avg`, `sum_over_time` and `avg_over_time` within one leaf.

**Test.** `TestALargeSumOfCountersHasTheWarningAboutResets`. The crossing of gateways excuses a missing warning only where the search has said that it could not decide.

**Still open.** The search does not decide if a series resets and its histograms are added again above the leaf, as in `sum(a) + sum(b)` or a sum of sums; nor if a group mixes kinds of sample at some step,
or the list of series does not fit or has two that differ only in name. The second addition depends on the marks of whole groups, so every member would have to be read at every step:
`TestKnownALargeSumOfSumsLacksTheWarningAboutResets`. The alternative is 422 for a query whose values are right.

**Attempts and guesses.** Two ways were put aside unbuilt. Slices of time lose the mark of a reset that follows a long gap, and do not help a wide instant. Marks on the shards cannot be kept in a summary.

**Cost.** Such a query also scans its selector once on the exact path, whatever answers its values, and its trace does not show that. It then makes a read for each series that it looks at.
Where many reset and none collide, that is all of them, in turn. Not timed.

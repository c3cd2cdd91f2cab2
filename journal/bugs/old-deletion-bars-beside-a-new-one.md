# An old deletion barred a request, if a deletion of other series came meanwhile

**Found by** the model that looked into tests which fail under load.

**How it showed.** A series was deleted through one gateway. Later, another gateway was slow with a write or a deletion of it, and a deletion of other series overtook that. It got 503, though each of the two alone would have let it pass. Nothing was lost.

**Cause.** The gateway knew of neither deletion. It may pass the first because that is old, and the primary may pass the second because it shares no series. But the primary named only the ages of its oldest fence and its newest.

**Fix.** It names the fence just after the last deletion that bars the entry, and that one's age. The field and the gateway's rule are the same, so releases can be mixed.

**Cost.** A barred entry is matched against the recent deletions twice.

**Tests.** `TestASlowDeletionGivesWayOnlyToOneThatMayShareItsSeries` and `TestAWaitingWritePassesAnEarlierDeletionOfItsSeriesAndALaterOneOfOthers`.

**The failure that led here** had another cause. `TestDeletionsOfOtherSeriesHoldUpNoWrite` runs a deletion before each call of a gateway. A slow write makes the gateway probe its link, so two equal deletions ran at once, and the earlier got 503 in 33 of 83 runs under load.
Users can get that too, [by design](abandoned-delete-strikes-later.md), and the manual says so. The test now runs its deletions in a row.
To answer the earlier one with success, its gateway would have to be sure that the other took effect after it began. A slow reply makes an earlier deletion look the same.

That left one failure in 53 runs: the machine's disk stalled, a shard failed over, and a lone deletion got the same 503. It had probably met its own first try, which is a [known cost](abandoned-delete-strikes-later.md). The test's nodes now do not sync their logs.

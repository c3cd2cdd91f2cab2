# Another query's `unpin` or `allow` took back a pin or forbid of 0.2.0

**Found by** the model that tested upgrades and the plan. 0.2.0 had pinned `sum(a) / sum(b)`. After the upgrade, `pin sum(b)` and `unpin sum(b)` left `sum(b)` unpinned. A forbid went the same way.

**Cause.** An old pin has no owners, so the next query to pin its summary became the only one. Reading found two more ways. An unpin took, with its own pin, every old one of the same leaf in another window.
And a forbid took an old pin on a shared summary for no pin, and drained that.

**Fix.** The reserved owner `plan.Earlier` stands for the unknown query. A command that has a pin or forbid of its own leaves it, but for [0.1.0's sketch of an instant](upgrade-pin-stuck.md), which answers nothing now.

**Tests.** `TestAnEarlierReleasesPinOutlastsAnotherQuerys`, `TestAnEarlierReleasesForbidOutlastsAnotherQuerys` and `TestAnEarlierReleasesPinOutlastsTheForbidOfAQueryThatSharesIt`. Each failed before.

**Cost.** A query that was pinned or forbidden both before the upgrade and after takes two commands to undo. One whose old pin is on a shared summary keeps it through its forbid, until it is unpinned.

**Still open,** so the script still exits with 1. 0.2.0's `pin sum(e)` could land on `sum by (job) (e)`, and `unpin sum(e)` leaves that, saying that nothing matches.
0.2.0 stored the same pin for `pin sum by (job) (e)`, which that unpin must not take, so no rule on the stored plan is right for both. The finer expression unpins it.
`TestKnownAnEarlierReleasesPinOnAFinerSummaryOutlastsItsUnpin`.

The two histories are: demand makes `sum by (job) (e)`, and the operator pins either `sum(e)` or `sum by (job) (e)`. Both store one version with a pin of that id, whose reason has only a random request name.
A summary's `Since` and the history of versions can show that a pin made its summary, and so rule the first history out, but never the second. To take the pin anyway would lose another query's
with exit code 0, where today's answer loses nothing. `TestThePinsAndForbidsOfEarlierReleasesCanBeUndone` demands that it stays. The known test had that test's plan, in which the pin made the summary, and now has the one that both histories store.

**0.1.0's `predict_linear` with an `offset`** had another leaf, with the offset added to the horizon. `unpin` and `allow` now match that too: `TestTheFirstReleasesForecastWithAnOffsetCanBeUnpinnedAndAllowed`.

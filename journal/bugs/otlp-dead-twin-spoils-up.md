# A target that was never up wrote its 0 into another's `up`

**Found by** the third model that tested senders. [An earlier fix](otlp-up-split.md) caused it.

**How it showed.** Two real collectors differed in the attribute `cluster`, and one's target was down from the start. There was one `up`, which flapped.

**Cause.** The instance left out attributes with no dot, and a shard puts the failure of a resource that it has no samples of into the plain series.

**Fix.** The hash leaves out only the names that SDKs supply.

**An option that lost.** A shard could take failures for a process of their own. One failed scrape of a target that serves `target_info` would then pass for a twin, and move its series for good.

**Test.** `TestATargetThatWasNeverUpLeavesItsTwinAlone`.

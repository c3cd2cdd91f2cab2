# A pair's histogram mixed or lacked buckets when its layout changed

**Found by** the checker of the model that tested the fixes to pairs, as a lead. That checker was not kept, so we wrote another.

**How it showed.** A target gains, loses or replaces buckets once. In 265 of 4,000 worlds in which one replica has faults, history had a moment with buckets of two scrapes, or with one missing.
With no fault, 300 of 4,000 did so at a random moment of the next two intervals: the standby's new bucket showed beside the preferred replica's older ones.

**Cause.** Buckets are chosen alike only because their streams are alike. One that comes or goes is judged as a series that begins or ends.

**Fix.** `+Inf` is in every layout. For four scrapes on each side of one that gains or loses a bucket, and [ten after a gain](pair-new-bucket-mixes-scrapes.md), that bucket shows exactly the scrapes that `+Inf` does, and a stale marker where such a scrape has lost it. No world of 20,000 is wrong, in either test.

**Cost.** Each choice for a histogram compares every bucket's times with those of `+Inf`. A settled histogram makes no choice. It was not measured.
If only the standby ever gains a bucket, its first eleven samples are hidden. A histogram with no `+Inf` is chosen as before.

**Wrong guess.** We first let a sender with no name change the layout too. A bucket that only such a sender has is in no family, so the store and the function differed. Only a named replica does now.

**Tests.** `TestAHistogramShowsOneLayoutAtATimeWhateverFaultsOneReplicaHas` and `TestHealthyReplicasShowOneLayoutAtEveryMoment` fail without the fix. `TestChangingLayoutsShowWhatTheFunctionChooses` is the store's model.

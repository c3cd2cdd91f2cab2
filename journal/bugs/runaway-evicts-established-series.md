# A runaway took the places of series that were stored below the quota

**Found by** the model that tested quotas. [Probation](late-series-pass-the-quota.md) and its use for [changed labels](label-change-loses-under-quota.md) caused it. No release has it.

**How it showed.** Under a quota of 10,000, a label of 7,000 series changed. Six scrapes later a runaway of 6,000 began, and 863 of the 7,000 got 400 from then on. Lowering a quota after such a change cut series off too.

**Cause.** A probation lasts ten minutes even if its guess was right. Evictions went in the order of the nodes' replies, and by today's quota.

**Fix.** The last to get in go first, and a series goes only if the count exceeds both today's quota and the one under which it got in.
The order alone is not enough: an audit counts series that got in during the review, but has not asked about them. Their share is left to the next review.

**Cost.** A sort for each excess. An eviction can come a review later.

**Tests.** `TestARunawayTakesNoPlaceOfAnEarlierSeries`, `TestARunawayThatGrowsDuringAReviewTakesNoPlaceEither`, `TestALoweredQuotaEvictsNoSeriesThatFittedTheOldOne`.

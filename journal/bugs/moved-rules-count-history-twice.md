# A rule that moves here counts its history twice (open)

**Found by** the model that tested clients. A Prometheus with an external label recorded `r`, which was 100. After the file had moved here, `sum(avg_over_time(r[1h]))` was 200 for an hour, and paged.

**Cause.** Remote write had added the label, and the rule here writes `r` without it. So a range holds two series. The manual's remedy, to give the rule that label, works for one Prometheus and for a pair.

No fix was tried. The answer is right for what is stored, and a rule that took on labels by itself would surprise others. `rules load` could name them, as a backfill does.

**Test.** `TestKnownARuleThatMovesHereCountsItsLabelledHistoryTwice`.

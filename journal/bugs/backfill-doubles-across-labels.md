# A backfill doubled a rule whose window held its input under two sets of labels

**Found by** the model that [backfilled kube-prometheus' rules over real history](../backfill-by-stretches.md#over-real-history).

**How it showed.** `apiserver_request:burnrate1d` had each series twice after a backfill that exited with 0. In a test, `sum(avg_over_time(r[30m]))` was 200 for 100.

**Cause.** Prometheus adds its external labels to what it has recorded. Here the rule's `sum by` drops them. The input's history counted as whole, but a range across the seam has two series for one.

**Fix.** A rule notes where its results have its own labels, and where more. A reader leaves out, and lists, the times at which a range holds both. Giving the input those labels makes it one series, and then those times are filled.

**Cost.** Some readers that would be right are left out too, such as `sum(sum_over_time(r[1h]))`. Live evaluation reads the two series as any query does, so the manual says to add the labels when moving rules.

**Test.** `TestAWindowIsNotFilledWhereItsInputHasTwoSetsOfLabels`.

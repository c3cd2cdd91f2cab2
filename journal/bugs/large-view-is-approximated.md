# A written offset's samples are hidden only roughly if they are very many

**Open.** Found while [the view](../readers-wait.md#written-offsets) was built, on the simulated clock.

**Cause.** A rule that is evaluated late needs a view to hide the newest samples of a group with a longer `query_offset`. That brings the metric's raw samples to the gateway.
If they pass its limits, the metric's selectors end early instead. That also cuts short a sender's series of the same metric, moves all steps of a subquery, and extrapolates a rate over less.

**What was tried.** At first such a query saw all samples. Then every selector of that metric was wrong by the offset, so that was worse. No PromQL hides only some series' samples and keeps a window's length.
A real fix has the shards apply the view, which needs a new field in their requests.

**Test.** `TestKnownASendersSeriesIsCutShortWithARecordedMetricThatIsTooLargeForAView`.

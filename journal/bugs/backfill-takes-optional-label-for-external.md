# A backfill took an optional label for an external one

**Found by** the model that tested imports and restores. 0.4.0 passes.

**How it showed.** Prometheus had recorded `q = sum by (job, zone) (y)`, and one series had no zone. `sum(avg_over_time(q[1d]))` got 0 of 300 samples, with advice to delete true history.

**Cause.** Any stored series with a result's labels and more counted as that result with external labels.

**Fix.** One that the rule gives too, anywhere in that stretch of foreign history, does not count.

**Test.** `TestAnOptionalLabelIsNoExternalOne`.

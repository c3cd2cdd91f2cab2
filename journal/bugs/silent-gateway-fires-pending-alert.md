# A pending alert fires on a held sender's last sample

**Found by** the model that tested rules. A Prometheus' gateway was killed for 45 s. A gauge with a pending alert fell to 0 after 5 s. Tidemark paged at 34 s, and Prometheus never.

**Cause, by reading.** `CheckAlert` only marks a silence's times as provisional. The lookback repeats the last sample, so `for` runs out. The replay adds missed firings, and cannot take one back.

**Open.** No fix was tried. The alert could stay pending while its series lack samples, but that delays true pages, also beside series that have only ended.

**Test.** `TestKnownAPendingAlertFiresOnTheLastSampleBeforeASilence`.

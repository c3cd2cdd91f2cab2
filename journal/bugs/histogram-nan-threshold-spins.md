# A zero threshold of NaN made nodes spin for ever

**Found by.** The model that tested stress. The model that tested answers found it too (nan-zero-threshold-hangs-nodes.md).

**How it showed.** The write got 204. Each `sum` or `rate` then timed out and left a core spinning, and a node did not stop on SIGTERM.

**Cause.** Prometheus' `Validate` does not look at the threshold, and its additions loop until two thresholds are equal.

**Fix.** Gateways refuse a threshold that is NaN or negative. One that is stored, in a log, in an old backup or in an imported block counts as 0. The report suggested failing the load, which would have left acknowledged samples unreadable.

**Tests.** `TestAZeroThresholdThatBoundsNothingIsRefused` and `FuzzHistograms`. `TestAClusterThatHistogramsCrashedStarts` opens folders that b9c9931 wrote and cannot run.

**Cost.** A negative threshold, which Prometheus accepts, gets 400.

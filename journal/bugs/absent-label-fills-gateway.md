# One instant query still took a gateway to any amount of memory

**Found by** a model that tested the bound on `label_replace`.

**How it showed.** A gateway of 256 MiB passed 1,280 MiB: with `label_replace` around `absent`, with a join that copied a long label to 20,000 series, and with one that copied a wide histogram.

**Cause.** The bound on labels knew nothing of those that `absent` makes from its matchers, took a histogram's text for a number's, and ran only if the query relabelled.
Prometheus' engine checks its limit on samples only after a step.

**Fix.** The bound counts both, and runs for every large join that copies a label. A join's copies of histograms at one step must fit a query's memory.

**Test.** `TestWhatAnInstantMultipliesIsRefusedBeforeItIsMade`.

**Cost.** A pass over the labels of such a join's series. Both bounds take the longest value, or the widest histogram, for every series.

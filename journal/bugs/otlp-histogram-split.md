# One OTLP histogram was split between two label sets

**Found by** the model that tested clients. The race was a lead from reading the code.

**How it showed.** After an upgrade of a library that changed the bounds, a p90 of 0.475 read NaN and 4.5. Only the bounds that both versions had got `otel_stream`.

**Cause.** The shard of each series decided who had it, and a point of a histogram or summary is many series. Two processes whose first exports crossed could split `_bucket` from `_count` in the same way.

**Fix.** The gateway sends `_count` first, and the other series go where that went. Before a stream begins a histogram, the gateway asks whether another metric has one of its series, such as a gauge that is named like its `_sum`.

**Test.** `TestAHistogramWithNewBoundsIsSetApartWhole`, `TestHistogramsThatRaceStayWhole` and `TestAMetricNamedLikeAPartOfAHistogramSplitsNone` in internal/write/otlp.

**Attempts and guesses.** My first version let each following series be refused by itself, which still split a histogram beside such a gauge. That can happen only if the two begin within one round of each other.

**Cost.** An export with a histogram or summary takes two rounds and not one, and four if its series or its process is new. Not timed.

# One process's OTLP gauge was set apart from itself

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** After a restart a sum of 7 read 14.

**Cause.** [An earlier fix](otlp-loopback-gauges-merged.md) changed how a process is known once it was five minutes old.

**Fix.** A gauge that has a start is always known by that.

**Test.** `TestOneProcessesGaugeKeepsItsSeriesWhateverItsAge`.

# An upgrade from 0.1.0 doubles OTLP series

**Found by** the model that tested the operator's tools.

**How it showed.** A sum of 1,000 read 2,000 for five minutes.

**Cause.** A former series is ended only if it has a recorded owner, and 0.1.0 recorded none.

**Open.** No fix has been tried.

**Test.** `TestKnownAnUpgradeCanCountAnOTLPSeriesTwice`.

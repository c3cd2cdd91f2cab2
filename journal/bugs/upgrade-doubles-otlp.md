# An upgrade from 0.1.0 doubles OTLP series

**Found by** the model that tested the operator's tools.

**How it showed.** A sum of 1,000 read 2,000 for five minutes.

**Cause.** A former series is ended only if it has a recorded owner, and 0.1.0 recorded none.

**Fix.** The map records the time of the upgrade. A former series with no sample since then is ended too.

**Cost.** A remote-write series with exactly an SDK's former labels can get one such marker, if the SDK is the first to send after the upgrade.

**Test.** `TestAnUpgradeCountsAnOTLPSeriesOnce`.

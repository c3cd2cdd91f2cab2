# A visit of another version can still set apart the one that runs on

**Found by** the model that tested [the fix for a short visit](otlp-new-version-evicts-running-one.md), with a sender of its own making. [The fix for upgrades](otlp-collector-upgrade-breaks-ratios.md) caused it.

**How it shows.** Version 2 runs beside version 1 under one id, in requests of its own. If it exports twice before version 1 is heard again, or first for the same time, or if both have true starts, version 1 gets `otel_stream` for good.

**Cause.** Until version 1 is heard again, the visit looks like an upgrade, and afterwards like a rollback.

**Not fixed.** Handing the series back whenever the former writer is heard would set apart a real upgrade for one late export. I kept the fix for upgrades, since the old bug hit every one of them.

**Test.** `TestKnownAVisitingVersionCanSetTheRunningOneApart`.

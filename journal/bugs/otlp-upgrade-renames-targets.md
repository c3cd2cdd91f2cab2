# The OTLP series that the upgrade renames count twice for five minutes

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** 20 s after the upgrade a sum of 7 read 14.

**Cause.** [A fix](otlp-up-split.md) changes the instance of scraped loopback targets, and the old series get no stale markers.

**Open.** No fix was tried. Stopping the senders for five minutes avoids it.

**Test.** `TestKnownATargetThatTheUpgradeRenamesCountsTwice`.

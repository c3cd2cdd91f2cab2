# After an upgrade from 0.1.0, an SDK with no id counted twice

**Found by** a model that tested [the fix for 0.1.0's series](upgrade-doubles-otlp.md).

**How it showed.** 19 of 32 steps read 200 for 100.

**Cause.** 0.1.0 derived no `instance`, and only the derived ones were ended.

**Fix.** For five minutes after the upgrade, the series with the plain id is ended too. Other senders may have that name, so it must have no recorded owner and no sample since the upgrade.

**Test.** `TestAnUpgradeEndsASeriesThatHadNoDerivedInstance`.

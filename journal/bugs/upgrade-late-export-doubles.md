# An export that is overtaken across an upgrade counts twice

**Found by** a model that tested [the fix for retries across an upgrade](upgrade-counts-otlp-retry-twice.md).

**How it showed.** 0.3.0 stored exports 6 and 7, and 5 was retried after the upgrade. From 6 until 8, the sum was 200 for 100.

**Cause.** The former series is ended at 5, but its own samples revive it, and nothing ends the new one at 6.

**Open.** No fix has been built. A guessed end of the new series at 6 is not enough, since export 8 would refute it.

**Test.** `TestKnownAnExportThatIsOvertakenAcrossAnUpgradeCountsTwice`.

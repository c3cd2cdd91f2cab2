# An export that is retried across the upgrade counts twice

**Found by** the model that tested the operator's tools.

**How it showed.** A sum of 1,000 read 2,000 until the next export.

**Cause.** The former series has a sample at the very time of its marker, so it gets none.

**Open.** No fix has been tried.

**Test.** `TestKnownAnUpgradeCanCountAnOTLPSeriesTwice`.

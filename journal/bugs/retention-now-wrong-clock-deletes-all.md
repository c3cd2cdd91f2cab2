# `retention --now` under a wrong date deleted every sample

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** With the only machine 30 days ahead, lowering 15 days to 14 left 0 of 100 samples, and all writes got 503.

**Cause.** [My fix for downtime](retention-after-downtime.md) took the command's clock for a second witness, though it was the same machine's.

**Fix.** That one was undone.

**Test.** `TestALowerRetentionUnderAWrongDateKeepsWhatItShould`.

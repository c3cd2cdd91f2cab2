# A repair that a quota or a block refused was never tried again

**Found by** a model that tested the manual's exceptions.

**How it showed.** 60 of 60 samples stayed missing after the quota was removed, and 20 of 20 stayed wrong after `queries unblock`. Live evaluations that were refused left holes too.

**Cause.** A pass took a 400 or a 422 for final, and counted its times as done.

**Fix.** Such times are saved as refused, and tried again for 24 hours. The rule shows them, with the reason. [The design](../repair-by-times.md) has the options.

**Test.** `TestARefusalOnlyPutsATimeOff`.

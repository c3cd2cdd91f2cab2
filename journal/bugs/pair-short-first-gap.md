# A new series whose first gap was short was stored from both replicas

**Found by** the model that tested pairs with real Prometheus, and its zero at a counter's birth. 0.2.0 has it too.

**How it showed.** 56 of 80 series had one extra scrape, with no fault.

**Cause.** The least of a replica's first two gaps was its interval, so the first whole interval looked like a hole. The queue was asked about later gaps only once some interval had been kept four times.

**Fix.** It is asked for a replica's first three gaps too, and the samples wait until a gap recurs.

**Test.** `TestAShortFirstGapDoublesNothing` in internal/store. The finder's script gives 0 of 80.

**Cost.** Such a series is tentative until a gap has recurred, and may have the extra scrape until then.

# One short gap in a replica's scrapes doubled samples

**Found by** a model that tested senders. Its script was lost, and one line of its report remained.

**How it showed.** Samples of both replicas were stored close together. Reproduced with a writer whose next scrape comes 1 s after the last, as after a reload, at an interval of 30 s.

**Cause.** A gap that divides the interval [replaced it at once](k4-pair-holes-and-held-samples.md), so the writer's ordinary gaps were holes for the next scrapes.

**Fix.** Only a gap on the finest beat that the series has kept does so.

**Wrong guess.** I first read "gap" as missed scrapes. 5,000 random runs of those doubled nothing, before or after tentative samples. So this may not be what the finder saw.

**Test.** `TestOneShortGapInAReplicasScrapesDoublesNothing` in internal/store.

**Cost.** A lowered interval is believed after two gaps and not one. Eight bytes a series.

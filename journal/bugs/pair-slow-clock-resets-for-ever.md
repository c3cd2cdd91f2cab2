# With a writer whose clock was slow, every query about the present saw a reset

**Found by** the model that tested tentative samples, which caused it.

**How it showed.** The writer's timestamps were 25 s behind. `rate` was 29,454 for 10 in every answer, and right in history.

**Cause.** In the order of timestamps the writer was never late, so it stayed, while the standby supplied the newest sample at every scrape. The seam between them moved with the present.

**Fix.** A writer that keeps its beat and is overtaken at every scrape for four scrapes or 30 s hands over, and stays barred while it is late. A counter's fall between two replicas is now
looked for as far as that, if the later one was scraping throughout and saw none.

**Attempts.** Handing over after two scrapes, and whatever the writer's gaps, took missed scrapes and raised intervals for a slow clock: 34 of 2,000 worlds failed, against 5.

**Test.** `TestAWriterWhoseClockIsSlowHandsOverOnceAndShowsNoReset` in internal/store.

**Cost.** Until the handover, and across it, a rate is too low: the script's last answers, 140 s after the start, average 5.3 for 10. The counter's step at the seam is short by the skew.

# A pending alert fired across a hole that its sender had yet to fill

**Found by** the model that tested clients. A collector's gateway was killed for 30 s. Five gauges were each 0 for one scrape of that time, and all five paged. 0.4.0 does that too.

**Cause.** The collector retries each scrape by itself, so new ones come first. [Holding an alert back](silent-gateway-fires-pending-alert.md) asked only for a recent sample.

**Fix.** While senders may still be backing off, an alert also stays pending if one of its series has a hole within its `for`. The check of recording rules, by job, comes first. Only if that finds a hole does a subquery look at each series.

**Not chosen.** Holding all of a rule's alerts for any hole, which would delay other senders' pages.

**Cost.** A true page can be up to 70 s late after a fault, if a scrape is missing for good. If the subquery passes a limit, that holds for all of the rule's alerts. Shards cannot run it, since it uses `time()`. On a gateway of 512 MiB it passed with 2,500 series and failed with 10,000.

**What is left.** A series that began within 15 s of the fault had no usual gap to compare with. That was [mended later](young-series-pages-falsely.md).

**Tests.** `TestAPendingAlertWaitsForAHoleBehindItsNewestSamples`, and `TestKnownAHoleAmongManySeriesDelaysTheOthersAlerts`.

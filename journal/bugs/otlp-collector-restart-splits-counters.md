# A collector's restart set a lone target's counters apart

**Found by** the model that tested the third fixes to OTLP, in a random run beside a Prometheus.

**How it showed.** With the strategy `start_time_metric`, a target restarted and later its collector did. `sum(logins_total)` was 2000 for 1000.

**Cause.** After a reset the collector gives a start one millisecond before the sample. After its own restart it gives the true one, which is earlier, so the two spans overlapped.

**Fix.** Such a start is known for a guess. A later point with an earlier start and no lower count carries the series on, unless it overlaps another process there. If the first is heard again, they are parted as before.

**Test.** The four cases about a reset in `TestWhichProcessesShareASeries`.

**An option that lost.** Judging all scraped counts by whether they rise together would merge the equal counts of hosts that have no name.

**Cost.** A true twin that began in the same scrape interval as that reset, and has a higher count, shares its first point.

# The gauges of two processes with one loopback id shared a series

**Found by** the third model that tested senders.

**How it showed.** With no host name and different start times, their counters had two series and their gauges one. A sum of 105 read 5 or 100.

**Cause.** A shard is told one number to know a process by. For these gauges it was the hash of the resource, which was equal.

**Fix.** A start that is over five minutes old is mixed into it. A younger one may be only the time of the export before, and would hide that two resources differ.

**What is left.** Such processes share the series for their first five minutes.

**Test.** `TestGaugesOfOneLoopbackIDAreToldApartByTheirStarts`.

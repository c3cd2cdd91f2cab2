# The gauges of two processes with one loopback id shared a series

**Found by** the third model that tested senders.

**How it showed.** With no host name and different start times, their counters had two series and their gauges one. A sum of 105 read 5 or 100.

**Cause.** A shard is told one number to know a process by. For these gauges it was the hash of the resource, which was equal.

**Fix.** A gauge that has a start is known by that.

**A first fix** mixed the start into the hash once it was five minutes old. That gave one process two identities, and the next tester showed it split from itself, as otlp-gauge-splits-at-five-minutes.

**What is left.** Gauges whose start moves with every point share a series if only other attributes than the id and the place tell their resources apart, as in 0.2.0.

**Test.** `TestGaugesOfOneLoopbackIDAreToldApartByTheirStarts` and `TestOneProcessesGaugeKeepsItsSeriesWhateverItsAge`.

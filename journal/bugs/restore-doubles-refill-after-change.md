# A restore doubles scrapes if a midway refill begins just after the backup's change of writer

**Found by** the model that checked the record of clients' requests last. It is the mirror of [what another fix left](restore-doubles-half-beat.md), and 0.2.0 is right in both.

**How it shows.** `count_over_time(m[3m])` was 12 for 6, with exit code 0. Up to seven scrapes of a series are doubled.

**Cause.** The gap of half an interval at the change of writer passes for the sender's own beat.

**Not fixed.** Asking for two such gaps would cure it. But the short series of [a lone sender with late samples](restore-drops-beside-own-samples.md) has just one, and would lose samples again, as it does in 0.2.0.

**Test.** `TestKnownARefillThatBeginsAtAChangeOfWriterIsDoubled`.

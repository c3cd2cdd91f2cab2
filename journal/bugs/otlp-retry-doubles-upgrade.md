# A collector's retries made a library's upgrade count twice

**Found by** the model that tested clients, with a real collector.

**How it showed.** After a deploy during an outage of 18 s, a sum of 10 read 20 at five or six exports, for good.

**Cause.** The old version's end got the time of whichever new export arrived first, and the others asked for none.

**Fix.** A gateway [goes on asking](otlp-old-version-lingers.md) while the other version is live. The end is also stored if that version's last exports have yet to come, and is never later than the new process's first export is due.

**Test.** `TestAnUpgradeCountsOnceIfItsFirstExportsAreOvertaken`.

# A library's old version counted for five minutes after its process

**Found by** the model that gave scopes their labels.

**How it showed.** One gauge had two series, if the old process had exported after the new one began, or if a process with only gauges was rolled back.

**Cause.** A gateway asked for the end only once, when the series was new to it, and the shard ended only what had been silent since the new process began.

**Fix.** From level 2 the shard also ends a version that has missed an export, half an interval after that was due. It reports any other version that is live, and the gateway asks with each of that sender's requests until there is none.
A young process with no count always asks. These ends are [guesses](otlp-canary-ends-live-series.md), which a point takes back.

**What no rule can do.** The old process exports at 22 s, and the new one, which began at 21 s, at 30 s. A replacement and a canary have then sent the same, so both count until an export is missed.

**Cost.** A series with a scope's version that is new to a gateway asks whatever its process's age, which adds one label set to that write.

**Tests.** `TestAnOldVersionThatOverlapsTheNewOneEndsWhenItMissesAnExport`, `TestALibrarysUpgradeEndsTheOldVersionsSeries`.

# After a reboot, a loopback target's `up` was both 1 and 0

**Found by** a model that tested clients, with a real collector.

**How it showed.** The collector came back before its target, and `up == 0` went on after the target had returned.

**Cause.** A failure after a success had to bring stale markers to get its target's name, and a new collector has none.

**Fix.** It needs none if the target has missed a scrape and the failure keeps its phase to within 50 ms. The gateway looks back at least 15 minutes, not 10.
After a longer silence the series is new to it, and the target's return ends the other `up`.

**Open.** A restart that misses no scrape looks like a twin that was never up.

**Test.** `TestATargetKeepsItsUpThroughAReboot`.

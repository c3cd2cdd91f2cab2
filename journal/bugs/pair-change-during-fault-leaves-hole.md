# A pair shows neither series if the standby sees a label change during the other's fault

**Found by** the model that tested [the fix for restarts](pair-label-change-leaves-hole.md). 0.4.0 gives the same answers.

**To repeat it.** Write `info{job="j",instance="i",version="1"}` every 15 s, as replica a from 0 s and as b from 7 s. At 367 s, b sends its stale marker and begins `version="2"`. a has that from 375 s.
Once all is written, ask for `count(info)` at each second.

| a | no series shows |
|---|---|
| misses its scrape at 360 s, and sends its marker at 375 s | from 367 to 374 s |
| fails its scrape at 360 s, and sends its marker then | from 360 to 374 s |
| stops after 45 s, and is back at 375 s with no marker | from 367 to 374 s |
| has no fault, and sees the change at 360 s | never |

Every scrape of b has succeeded, so its samples should fill the hole. It stays in history. Random histories showed it at intervals of 5 s to 2 minutes.

**Cause**, inferred from the code. b's first sample of the new series yields to a's. `dedup.Replaces` puts the old series' end off until then only if b's marker is waiting for a. Here a marker shows at its own time, since a has ended the series too, or has long been silent.

**Fix.** [One rule for handovers](../pair-handovers.md), which has the cost.

**Test.** `TestAChangeThatTheStandbySeesDuringAFaultLeavesNoHole`.

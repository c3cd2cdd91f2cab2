# A label change beside the preferred replica's return or failure leaves both series in history

**Found by** the model that tested [the fix for a change after a fault](pair-failure-then-change-shows-both.md). 0.4.0 gives the same answers.

**To repeat it.** Write `info{job="j",instance="i",version="1"}` every 15 s, as replica a from 0 s and as b a little later. In its first scrape after 360 s, b sends its stale marker and begins `version="2"`.
Once all is written, ask for `count(info)` at each second.

| a | b sees the change at | both series show |
|---|---|---|
| stops after 45 s, and is back at 360 s with the new version and no marker | 369 s | from 360 to 368 s |
| has the old version at 360 s, fails at 375 s, and has the new one from 390 s | 367 s | from 367 to 374 s |
| has no fault, and sees the change at 360 s | either | never |

In the first case, `group by (instance) (info) * on (instance) group_left (version) info` got 422 over that time, after every scrape had come.

**Causes**, inferred from the code. `endsAlone` in package `dedup` needs a sample of the old series from a within 260 s, which a replica that was away for longer, or is new, lacks.
In the second case a's marker at 375 s means that b's is no longer waiting. So nothing asks whether it was replaced, and the old series lasts until a's marker.

**Fix.** [One rule for handovers](../pair-handovers.md), which has the cost.

**Test.** `TestAChangeBesideAReturnOrAFailureLeavesOneSeriesInHistory`.

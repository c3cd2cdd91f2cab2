# A pair's ended series came back when a paused replica returned

**Found by** the model that tested the fixes to pairs, in 1 of 600 random worlds. It came with [handovers](../pair-handovers.md).

**How it showed.** At an interval of a minute, a missed three scrapes. b ended X at 617 s and began Y at 797 s. When a did both at 823 s, X showed until 822 s.

**Cause.** A handover puts a marker off by at most two intervals. The interval was taken from the gaps near the handover, and the only one there was a's hole of 240 s.

**Fix.** Each stream with a sample near the handover gives at least three gaps, from earlier samples if need be.

**Test.** `TestAPausedReplicasHandoverLeavesAnEarlierEndAlone` fails without the fix.

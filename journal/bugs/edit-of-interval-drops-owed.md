# An edit of the interval drops owed evaluations

**Found by** the model that tested rules. After an outage of 32 s the interval went from 2 s to 15 s. Of 15 owed samples 2 were recorded, and a firing was never sent. An edit that was undone while the group was behind left none of its 3 samples.

**Cause, by reading.** `WithEarlier` and `owes` put earlier rules on the latest group's times. After an undo, `findOwing` picked the oldest text, which `WithEarlier` left out as unchanged, so nothing stopped it at the edit.

**Fix, of the undo.** Every earlier rule that owes times stands in for its successor, changed or not.

**Fix, of the interval.** [Each text now has its own times](../edits-have-times.md).

**Tests.** `TestAnEditOfTheIntervalLeavesWhatIsOwedOnTheEarlierTimes`, `TestAnEditThatIsUndoneWhileBehindHasItsOwnTimes`.

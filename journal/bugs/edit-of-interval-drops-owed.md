# An edit of the interval drops owed evaluations

**Found by** the model that tested rules. After an outage of 32 s the interval went from 2 s to 15 s. Of 15 owed samples 2 were recorded, and a firing was never sent. An edit that was undone while the group was behind left none of its 3 samples.

**Cause, by reading.** `WithEarlier` and `owes` put earlier rules on the latest group's times. After an undo, `findOwing` probably picks the oldest text, which `WithEarlier` leaves out as unchanged, so nothing stops it at the edit.

**Open.** No fix was tried. A round has one grid of times, and each edition would need its own.

**Tests.** `TestKnownAnEditOfTheIntervalDropsWhatIsOwed`, `TestKnownAnEditThatIsUndoneWhileBehindIsIgnored`.

# Tests that weigh the heap failed now and then

**Found by** repeating the new tests five times on a loaded machine. `TestAPairStaysSmallAndCountedThroughTrouble` failed twice, and `TestIndexesAreSmallAndCountedAndGiveWayToSeries` once.

**Cause.** They take the heap before and after some work. What earlier tests of the process had left was freed in between, so the work seemed to take too little, or less than nothing.

**Fix.** `suite.Alone` runs such a test in a process of its own. The bounds are as before. The indexes then weighed 189 or 190 bytes a series in 20 runs, where the failure had 157.

# A late sample during a restore costs all saved steps

**Found by** `TestSummariesOutlastAKillOfEverything`, now and then.

**Cause.** By reading: a restore used its saving up before its last check, which fails if the end of the log is applied meanwhile. The first guess, that the test looked too early, was wrong: the count was still short 4 s later.

**Fix.** A saving is given up only once it is installed, or cannot be read.

**Tests.** `TestALateSampleThatComesDuringARestoreCostsOnlyTheStepsAfterIt`.

The test that found it had failed in 3 of 72 runs. With the fix it passed 200 of 200, four at a time on a loaded machine.

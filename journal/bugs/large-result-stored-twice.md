# Two owners each store a large result

**Found by** the model that fixed takeovers, as what its fix left out.

**How it showed.** With over 20,000 series, or too many alerts for one register, `topk(1, load)` had two samples at one time after its owner died.

**Cause.** Such a result was written without being saved first, since a register holds 16 MiB.

**Fix.** From feature level 2, every result is saved first. A state of over 4 MiB is saved in parts, which the group's register names by compare-and-set. A group's alerts are therefore also kept up to 256 MiB.

**Not chosen.** Saving only which series begin and end. Two evaluations' values could then mix within one histogram, and a second evaluation may lack a series of the first.

**Cost.** Each large result passes through shard 0's log, compressed. Such rules now also wait while that shard is down.

**While shard 0 is down** nothing can be decided. `ALERTS` waited for 10,000 samples of a rule, and was then written undecided. With full disks the older ones were dropped.
The wrong guess was that waiting takes memory for each sample. An alert's samples are all equal, so from level 2 they wait as runs, and none is written undecided.
Letting the next owner keep what it finds stored lost on reasoning: it cannot tell a whole result from half of a write.

**Alerts that flap** make many runs, and a rule dropped the oldest beyond 10,000. Now it stops collecting there, and keeps only its alerts as of that time. Once it can write, it evaluates the stretch again.
Dropping the newest, and not the oldest, is what makes that possible: the state at the start of the stretch is at hand. `TestNoSampleOfFlappingAlertsIsLostWhileItWaits` has it, also across an edit.

**Tests.** `TestATimeHasOneResultHoweverLargeItIs`, `TestAlertsThatAreSavedInPartsGoOnAndLeaveNoPart` and `TestRandomFaultsLeaveTheSameIfStatesAreSavedInParts`. internal/rules/ruler/unwritten_test.go has those of the runs.

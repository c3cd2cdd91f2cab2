# A missed recovery target does not fail `chaos` (open)

**Found by** an earlier model, and noted in the journal. `TestAMissedRecoveryTargetFailsTheRun` shows it, and is expected to fail.

`chaos` prints the targets that an episode missed, and exits with 0. The test suite runs it on shared machines, where a verdict on times would fail at random, so this was left. Why targets are missed at times was not looked into.

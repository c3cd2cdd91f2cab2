# Backfill and backtest use windows that retention has cut

**Found by** a model that tested the manual. A backtest listed a false firing of 33 hours.

**Cause.** Both began at the floor, whatever the rule's windows.

**Fix.** Both begin where every window is whole, and list the rest. That leaves out 5 minutes more, since the floor moves.

**Tests.** `TestABacktestLeavesOutTheWindowsThatRetentionHasCut`, `TestABacktestCountsAForFromBeforeItsRange` in internal/rules/history.

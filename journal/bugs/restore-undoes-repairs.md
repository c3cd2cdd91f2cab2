# A restore beside another unnamed sender undid every repair

**Found by** a model that tested the rules.

**How it showed.** 24 of 24 repaired samples showed their first value again.

**Cause.** The restore moved first results to the stream `~unnamed-2`. That passed for a named replica's, whose samples no revision replaces.

**Fix.** A revision replaces the samples of such a spare stream too. What 0.6.0 has already chosen for a series stays until the series is chosen again, so a restore that it made should be made again. [The design](../repair-by-times.md) has the options.

**Test.** `TestARevisionReplacesAResultThatARestoreHasKeptApart`.

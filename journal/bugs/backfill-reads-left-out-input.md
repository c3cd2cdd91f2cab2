# A backfill filled the readers of a stretch that it had left out

**Found by** a model that tried to break the fixes of rules. The new backfill had brought it in.

**How it showed.** Only one of two Prometheus servers had recorded a rule. Its reader was filled with 100 for 200, and stayed so. An earlier form of the rule did the same.

**Cause.** A stretch that something else had evaluated counted as whole.

**Fix.** It is whole only where each series that the rule gives has a stored counterpart within one interval, with any further labels. Elsewhere its readers are left out, and listed.
The script still failed then, since the last value before such a stretch showed within it. So a stale marker ends it.

**Cost.** The rule is also evaluated over the history that is left out. Values are not compared, since what was recorded is what live readers saw.

**Test.** `TestAReaderIsFilledOnlyWhereTheHistoryThatIsLeftOutIsWhole`.

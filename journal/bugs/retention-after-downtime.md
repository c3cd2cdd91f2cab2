# After downtime, `retention --now` deleted nothing and `--yes` was due early

**Found by** the third model that tested the operator's tools.

**How it showed.** After two days off, a lowering was due 24 hours in the past, and a sample of 49 hours outlived `retention 1d --now`.

**Cause.** Both went by the cluster's clock, which makes up for downtime slowly, since downtime looks like a wrong date.

**Fix,** for the day to undo: a lowering is due a day after the machines' time. After long downtime it can come later than that, until the clock has caught up.

**`--now` is still open, and a fix was undone.** I let the command send its own clock's time, and the cluster's jump as far as that and every machine agreed. But the command often runs on the cluster's only machine.
The next tester set that one's date 30 days ahead, and `retention 14d --yes --now` deleted every sample (retention-now-wrong-clock-deletes-all).
A machine that starts after two days off shows the same as one that starts with a date two days ahead, so no rule is right for both. This one keeps the data.

**Test.** `TestALowerRetentionCountsFromTodayAfterDowntime` has the fix and what is open. `TestALowerRetentionUnderAWrongDateKeepsWhatItShould` has the other side.

# After downtime, `retention --now` deleted nothing and `--yes` was due early

**Found by** the third model that tested the operator's tools.

**How it showed.** After two days off, a lowering was due 24 hours in the past, and a sample of 49 hours outlived `retention 1d --now`.

**Cause.** Both went by the cluster's clock, which makes up for downtime slowly, since downtime looks like a wrong date.

**Fix.** A lowering is due a day after the machines' time. With `--now` the command sends its own clock's time, and the cluster's jumps as far as that and every machine agree.

**An option that lost.** Jumping on the machines' word alone would delete everything if they all had a wrong date.

**Cost.** After long downtime a lowering can come later than the time that it names, until the clock has caught up. If the operator's clock is as wrong as the machines', `--now` deletes by that date, as its preview says.

**Test.** `TestALowerRetentionCountsFromTodayAfterDowntime`.

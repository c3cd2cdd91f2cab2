# An alert on a recorded series paged falsely while one sender was still catching up

**Found by** a model that tested the doubts that earlier tests had left. After an outage of 170 s, one of four senders caught up at 1.5 times its rate. `pods < 4` paged 158 s after the outage's end.

**Cause.** Five minutes after the outage began, the alert went ahead of the recording rule, and waited only if most series were behind. A direct alert was held back for no longer, and not at all if it had no `for`.

**Fix.** Those five minutes begin again when the outage ends, and an alert does not go ahead while the backlog gains ground. A direct alert stays pending as long, with or without `for`, if its own series lack samples.

**Tests.** `TestAnAlertWaitsForTheRuleThatItReadsOnlyWhileABacklogGainsGround` and `TestANewAlertWaitsForASenderWhileItsBacklogGainsGround`.

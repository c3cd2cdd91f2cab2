# Beside a sender that always lags, an alert on a running total falls behind

**Open.** Found by the model that tested the rules' fixes. With a sender 90 s late, the alert was 93 and 103 s behind. It comes from [the fix of a false page](running-total-falls-in-repair.md), which we keep, since a late page is the lesser harm.

**Cause,** by reading. A loop's readers wait while it is half repaired, and the repair backs off halfway from times that keep changing.

**Not tried.** A loop could back off only before its first revision, and then run to its last stored time.

**Test.** `TestKnownAnAlertOnARunningTotalFallsBehindBesideASenderThatLags`.

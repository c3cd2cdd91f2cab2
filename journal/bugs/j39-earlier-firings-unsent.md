# Only the latest firing of an outage is sent

**Found by** the model that tested rules under faults. In one run, 53 of 153 firings had no sending of their own. Its checker had accepted the next firing in a firing's place, and asserted nothing about dips.

**Cause.** A state kept one ended firing for each label set, and none if the alert fired again. A replay also dropped a missed firing if any later one had been sent.

**Fix.** A firing that is superseded before it has been sent waits for a turn: it is sent as firing, then as resolved, then comes the next. If the alert fires now, the earlier ones are sent at once and with no resolution, since that would be a false all-clear. Alertmanager then shows one firing.
A replay keeps the times of the firings that were sent, and announces each that overlaps none.

**The checker.** `TestRandomOutagesCostNoFiringAndLeaveNoDip` has a sender that outages hold up, and an alert that fires each minute. Each firing of Prometheus' own rule must be sent with its own times and in order, and every recorded sample must be exact. It failed in 4 of 4 seeds before the fix, and then found [more](j17-dips-from-held-senders.md).

**A wrong guess.** That a firing which had been sent beside an active one could still get a turn of its own later. Its resolution then came after the later firing.

**Cost.** After an outage, an alert that has flapped may go on flapping for 5 minutes.

**Tests.** internal/rules/ruler/turns_test.go.

**A limit.** `ALERTS` lacks a firing that a replay finds, as the manual has always said. Those times have a result already, and a second would put `pending` beside `firing`, or two series into a `topk(1, …)`. `TestAFiringThatIsFoundAfterwardsGivesItsTimesNoSecondResult` keeps that true.

# Raising `query_offset` fires pending alerts

**Found by** a model that tested the fixes of alerts. A condition of 14 s fired with `for: 40s`. After the edit was undone, an alert came 52 s later than in Prometheus.

**Cause.** The rule's clock jumped by the new offset, and its alerts' times did not. It never jumped back.

**Fix.** Pending alerts and `keep_firing_for` move with the clock, which goes back as far as the present.

**Tests.** `TestANewQueryOffsetDoesNotCountTowardsAFor`, `TestAQueryOffsetThatIsTakenBackDelaysNoAlert` in internal/rules/ruler.

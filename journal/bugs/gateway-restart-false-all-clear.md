# A gateway's restart sends a false all-clear

**Found by** the model that tested clients. A Prometheus' gateway was down for 45 s. Its alert on `rate(errors_total[1m])` was resolved, and another's `for` began again.

**Cause.** Only an outage excused an alert whose series lack samples.

**Fix.** A gateway's silence does so too. Each is looked at alone. Joined with an earlier one, it would not excuse an alert that began in between.

**Cost.** An alert whose series end unmarked beside a silent gateway [stays](restart-bridges-pending-alert.md) for up to 3 minutes, or 6.5 if they end after the silence began and that gateway restarts within the minute. A gateway that is silent for over 3 minutes still [ends its senders' alerts](../rules-and-late-senders.md#what-no-wait-can-mend).

**Test.** `TestASilentGatewayEndsNoAlertOfItsSenders`.

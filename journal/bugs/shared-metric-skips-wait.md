# Rules skip the senders of a metric that a rule records

**Found by** the model that tested rules. They ran ahead of a backlog.

**Cause.** Such selectors were left out of every check.

**Fix.** They are checked series by series. A sample is a rule's if it has that rule's labels and one of its times.

**Tests.** `TestRulesWaitForTheSendersOfAMetricThatARuleRecordsToo`.

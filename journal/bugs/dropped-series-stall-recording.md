# After `drop add`, two outages stopped a recording rule for minutes

**Found by** a model that tested the doubts that earlier tests had left. A drop rule took four of a rule's five series. With outages of 130 s and 82 s, 163 s apart, the rule stood for 19 minutes.

**Cause.** Dropped series get no stale marker, so they passed for a sender that was behind. Senders also got twice the time from the first outage's start to the last one's end, with the calm between.

**Fix.** Each check of senders leaves out what the tenant's drop rules match. Outages that follow each other count with the sum of their lengths.

**Tests.** `TestARuleWaitsForNoSeriesThatADropRuleMatches` and `TestTheCalmBetweenTwoOutagesProlongsNoWait`.

# A runaway's backlog waited for another job's series, and then all of it got in

**Found by** the model that tested the changes to loads and to the series limit. It was a regression of [backlog-of-short-jobs-refused](backlog-of-short-jobs-refused.md).

**How it showed.** One job's timestamps were always ten minutes old. After an outage of 80 s another job's runaway got 503, its series stopped counting while it waited, and the node ended at 1.61 times its limit.

**Cause.** Any job's late series passed for ones that are about to end.

**Fix.** Only those of the same job or metric do. And [a metric that is over the limit leaves room for others](import-lets-runaway-past-limit.md).

**Test.** `TestARunawayWaitsForNoOtherJobThatStaysBehind`, which fails if all jobs count.

# The quota's look-ups named a time at feature level 1

**Found by** reading. A node of 0.4.0 ignores that time and counts the present. Beside one, a backlog could get 400 below the quota, and any tenant at its quota waited for 70 s.

**Fix.** Below level 2 no look-up or claim names a time. A gateway takes a tenant to have a backlog if it has itself seen a delayed request lately.

**Open at level 1.** Take a tenant that is full now, and a new series of an hour ago. In one history the others began after that series had ended, and it must get in. In another they were all running, and it must not.
A count of the present is the same for both. So late series get in, and only `upgrade finalize` ends that. Fetching the tenant's raw samples to the gateway could tell them apart, but each late request would cost that. It was not tried.
For the same reason, a tenant with a sender that always lags waits for 70 s when it passes its quota.

**Test.** `TestKnownLateSeriesPassTheQuotaUntilTheUpgradeIsFinal`, on the folders of 0.4.0.

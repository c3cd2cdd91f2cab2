# Late series take a tenant past its quota

**Found by** the model that tried to break the changes to the quota.

**How it shows.** Under a quota of 100, three senders whose first requests were 0, 32 and 34 s old kept 300 series. [The count at a series' own time](backlog-meets-the-quota-of-the-present.md) caused that.
And after an outage of 75 s, 100 series that had been refused got in beside the 100 that seemed to have ended. That is older.

**Cause.** A late series may have ended since, or may go on. It is let in on the first guess, and a live series is never judged again.

**Options that lost, on reasoning.** Counting the series that began since is what lost samples below the quota. Judging each request of a late series again takes a count for each, so a backlog might never end.
Judging every live series that a gateway does not know would cut established ones after an outage.

**Fix.** A series that gets in late is on probation at its tenant's home gateway, and no gateway keeps its ref. While the tenant seems to be over its quota, the home looks for a time at which stored samples prove that.
Exactly that excess of such series then loses its place, and must ask for room as a new series does. A tenant that stays below its quota gives no such proof.

**Cost.** Those series travel with their labels, and each of their writes asks the home, for ten minutes after they were last five minutes behind. A review reads every series of the tenant, so the nodes rest for twenty times as long.

**Open.** Probations are in the home's memory. If it restarts, changes or does not answer, its series keep their places. The tenant then stays over its quota, up to three times: `TestKnownAGatewaysRestartLetsLateSeriesStayPastTheQuota`.

**Tests.** `TestLateSeriesThatGoOnAreHeldToTheQuota`, `TestOnlyTheExcessOfLateSeriesLosesItsPlace`, `TestAProbationEndsIfNoExcessIsProved`, `TestABacklogThatHadAmpleRoomIsJudgedWhenItCatchesUp`.

**Later.** [Headroom](../quota-headroom.md) replaced this mechanism, and ended what was still open here.

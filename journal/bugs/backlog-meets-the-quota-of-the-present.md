# A replica's backlog got 400 at 70% of the quota

**Found by** the model that tested clients. 0.4.0 has it too.

**How it showed.** One replica of a pair brought two hours from before a rollout. A hole that only it could fill kept 300 of 700 series, and the other replica's new series got 400 as well.

**Cause.** All of a tenant's senders shared one count at the wall clock, in which a series counted while any of its samples came. So generations that never lived together counted together.
The earlier fix, for [one sender in order](backlog-loses-series-under-quota.md), had only added a second look that could turn 400 into 503.

**Fix.** A new series is judged among the series of its own time. `Vitals.countsAt` says which those are, for the present too. The second look is gone.
What a backlog holds in memory is bounded apart from that, at three times the quota, and only with 503.

**Cost.** A count takes two look-ups, and a backlog near the quota a count for each time at which series begin, until it has proved to be over it. The quota now errs towards keeping samples: a sender that stays over five minutes behind does not count against the present.

**Test.** `TestASeriesMeetsTheQuotaOfItsOwnTime`.

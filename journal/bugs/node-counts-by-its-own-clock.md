# One node's wrong clock refused a tenant's series, or lifted its quota

**Found by** models that tested aging and the sequels of earlier fixes.

**How it showed.** With one node 20 minutes behind, a tenant within its quota got 400 for every new series. With one 20 minutes ahead, 8,000 series got in under a quota of 2,000.
With one four hours ahead, a full node took live series for history, and gave healthy jobs 503.

**Cause.** A node compared samples' times with its machine's clock, and a gateway believes whichever replica answers a count.

**Fix.** The store, the series limit and the summaries take the time from `member.Agent.Now`. That is the machine's clock, unless it is far from the nodes' time as a leader last told it, carried on by monotonic time.

| option, reasoned and not built | why not |
|---|---|
| the gateway sends its time with a count | Counts are kept as entries apply, and the series limit has no gateway to ask. |
| each node runs the gateways' vote | Every node would call every other at its start. |
| the machine's clock plus the last skew | A step of the clock would show until the next heartbeat, or for as long as no controller leads. |

**What stays.** An error under 30 s is not corrected. A node that starts with a wrong clock while no controller leads goes by that clock until one does.

**Cost.** One more reading of the clock for each entry, and an optional member in a heartbeat's reply.

**Tests.** `TestANodeCountsAndLimitsSeriesByTheClustersTime` and `TestAMemberKeepsTheClustersTimeWhateverItsClockShows`.

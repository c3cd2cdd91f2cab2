# An alert saw further into another group's series after a fault

**Found by** following a lead: most of a checker's 34 mismatches were alerts that read another group's recorded series, and its own timing was suspected.

**How it showed.** In a simulation, 12 gauges go up and down while their sender's gateway is killed once or twice. One alert reads them, and another reads a copy that a second group records.

| in 32 worlds | false pages | missed pages |
|---|---|---|
| the alert on the gauges | 0 | 0 |
| the alert on the copy | 56 | 54 |
| the same, after the fix | 0 | 0 |

**Cause.** A group that records runs 15 s behind. Live, its reader sees samples up to 15 s ago. When it makes up for a fault, or replays, the source has gone further, so it saw samples up to its own time.
Its view jumped ahead, which cut a condition short, and then back, which showed 15 s twice. The lead is older than that default. Whether its groups differed in `query_offset` is not recorded.

**Fix.** Whenever an alert evaluates a time late, its selectors of such series end as early as they did live (`Index.TrailingInputs`).

| not chosen | why |
|---|---|
| letting the reader wait until the source has reached its time | Its other selectors would be late too, by days for a source with a large offset. |
| ending those selectors early live too | `rate` extrapolates to a window's end, so live answers would differ from Prometheus'. |

**A mistake on the way.** The first fix also shortened the window of a metric that both a rule and a sender write, so `absent(rate(x[6s]))` paged after an outage. An older script showed that. A late evaluation now first asks whether the metric has a sender, with two to four queries.

**What is left.** Metrics that a sender writes too, and sources that are five minutes behind or more, are read as before. For the default offset, selectors [now move back whole, and live too](../repair-checked.md#the-default-offset-cut-other-groups-windows-short).

**Subqueries have no simple fix.** Live, each step sees samples up to that step or up to 15 s before the evaluation, whichever is earlier. An offset on the selector would move the early steps too, and one on the subquery would change how many steps it counts, and move its other selectors. [A view of the samples](../rules-last-rows.md#a-subquery-saw-ahead) does it.

**Tests.** `TestASubqueryTrailsAnotherGroupAfterAFaultAsItDoesLive`, `TestACollectorsGatewayThatIsKilledCostsNoPage`, `TestAnAlertTrailsTheGroupsThatRunBehindIt`.

# The old bugs' cases, on the release

Models that tested earlier releases left a script for each bug, which runs real processes. They are not in this repository. Of the 333 older ones, 332 were right on 0.5.0, and ten more show bugs of 0.5.0 itself.
Nobody had run all of them since. **None showed a lost sample or a wrong answer. One fixed bug had come back,** and is fixed again.

## The counts

5f2e4b51 ran 340 cases, up to 20 at a time on ten cores of a busy machine, and the five under peak load two at a time. The three that want a whole machine had those ten cores, and the build with the fix.

| first runs | cases | right | bug shown | could not run |
|---|---|---|---|---|
| older | 333 | 315 | 7 | 11 |
| 0.5.0's wrong answers and refusals | 5 | 5 | 0 | 0 |
| 0.5.0's overloads | 5 | 3 | 1 | 1 |

Of the other 20, two showed that bug, two failed from load, three are misses that stay, and 13 check something that has since been changed on purpose.
The 34 cases of lost samples and wrong answers ran again on b3fca410, beside the full test suite. 31 were right, and the other three are among the 13.

## The bug

A move that needs a missing object of the bucket never ended, and no other metric could be widened. [Its entry](bugs/missing-object-hangs-move.md) has the fix, after which both cases are right.
Its test had checked the mechanism, a limit on retries, so it was turned round when that limit went. The new test checks the outcome.

## Misses that stay

[The known issues](../README.md#known-issues) have the first two, and the return of a zone to full cores.

| case | this build | 0.5.0 |
|---|---|---|
| A pair's preferred replica is killed, and its targets take 8 s to scrape. The newest sample may be 40 s old. | 45.9 s | 46.4 s |
| Every process is killed for two minutes under load. | The first panel came after 28 s, 3,166 later queries failed, and the panels' p99 was still over 1 s at the end, at 170 s. | not run again |
| A zone is killed for a minute, with the cores meant to be 60% busy. | No verdict in two runs: the cores were about 80% busy, and queries failed before the fault. From the kill on, over 8,000 and over 27,000 failed. In the second run, 544 were rules' queries, and 22 writes failed too. | No verdict either, and the test suite took its cores 20 s before the kill. Until then they were 78% busy. |

So nothing here shows that a zone's loss near the peak has become better, or worse.

## Load

| case | first run | then |
|---|---|---|
| A pair's replica must drain a backlog at 60,000 samples a second. | 49,067 | With fewer cases beside it, 76,467. 0.5.0 took 34,267 on those cores just after. In both runs of this build, another sender's slowest write took over 11 s. |
| A lone OTLP sender's rate must be 5, within 5%. | 4.45 | Its exports were late, so `rate` did not extrapolate to the window's edge. A copy of the case worked out Prometheus' formula from the stored samples, which gave each of the answers compared, 4.32 and 4.47 among them. That run was right, as was one of 0.5.0. |

## Changed on purpose

Each ran again as a copy with only the change in the third column, to see whether its outcome still holds. Only the quotas' change is a line of the contract. The others are in [the changelog](../CHANGELOG.md).

| case | what outdates it | the copy | outcome, and the test that keeps it |
|---|---|---|---|
| A paused gateway must not lift a quota. | "A quota of series has headroom" | allows twice the quota | All 8 tenants had 200 series for 100. `TestAPartitionBetweenGatewaysCostsARolloutNothingAndHoldsARunaway` cuts gateways off, and pauses none. |
| A quota that is 31 days old must outlast an accepted loss. | likewise | likewise | 20 series got in for 10, before and after. `TestACopyIsAsOldAsItsLastRead` |
| A metric that keeps growing must not pass for steady. | [The limit follows real bytes](limit-in-bytes.md), and the case reads an empty node's. | grows three times as fast, and reads the limit at the end | 1.09 times the limit. `TestAMetricThatKeepsGrowingNeverPassesForSteady` |
| A restart at the limit must keep a steady metric's room. | likewise | sends four and five times the series | All 44,739 of a rollout were stored, and the runaway gained none. `TestARestartAtTheLimitChangesNoAllowance` |
| A gateway's restart must leave no recorded series open. | A group that records runs 15 s behind. | looks 15 s later | None in 300 rules. `TestATimeHasOneResultIfItsOwnerDiesWhileWriting` |
| A pair's takeover must leave no gap in a recorded series. | likewise | likewise | All 16 samples were there. `TestRulesWaitForTheTakeoverOfAPair` |
| The first node back of a lost zone must not get every shard. | A whole zone is waited for 20 times `--rebuild-after`. | waits for that | No write got 400, and the node stopped at 97% of its limit. `TestTheLastNodeOfAZoneIsNotGivenTheWholeCluster` |
| An upgrade from 0.1.0 must not double OTLP series, nor one from 0.3.0 count a retry twice: two cases. | [Old folders need `--raise-level=2`](dropping-level-1.md). | gives that flag | Right. `TestAnUpgradeCountsAnOTLPSeriesOnce` |
| One from 0.3.0 must reject no OTLP point. | likewise | likewise | Right. `TestAScopeWithNoNameKeepsItsSeriesThroughTheUpgrade` |
| It must keep a forbidden query forbidden. | likewise | likewise | Right. `TestAForbidFromBeforeTenantsHoldsForTheDefaultTenant` |
| A backup of 0.3.0 must not double a pair. | likewise | likewise | Right. `TestABackupFromBeforeTheUpgradeAddsNoScrapeOfAPair` |
| Naming the default tenant after an upgrade must hide no sample. | likewise | likewise | Right. I did not find which test keeps it. |

The longer wait for a zone has a price: its shards have two copies for an hour, where they had two for three minutes.

With `query_offset: 0s` and samples that come 2 s late, the case of open series found 11 of 300 `topk(1)` rules with two series at a time 6 s back. That looked like the old bug.
A second run checked every second of the history, 5 s and more back, and found one series and the right sample at each. So I take it for a repair that was under way, which I did not trace.

## What a pass does not show

Many scripts would also pass a refusal, so I read every verdict for that. Three had checked nothing, with "0 of 0".
One selects by a label that has changed, and with that mended found all 8,000 counters right. In the other two, the gateway refused every query that could have been wrong: one was cut off, and one was restoring.
One pass of a case that depends on a race shows little, and most ran once.

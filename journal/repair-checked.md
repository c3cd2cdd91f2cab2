# The repair of recorded samples and the default offset, checked

The model that tested had written none of this code. It tried to get a wrong, lost or revived recorded sample, or a false or missed page, through [the repair](repair.md), the default offset and [edits' times](edits-have-times.md).
It found missed and false pages, two kinds of wrong samples and a repair that never ended, all now fixed. Two ways in which a repair goes wrong stay open, and so does a false page in a simulation.

## What was promised, and how it was tried

All trials had real processes, on four cores of a crowded machine. A rule of `vector(N)` in each group gave its times and its text.
At each such time the stored samples, the instant selector and the default path were compared with `exact=true` of the expression.

| promise | trial | result |
|---|---|---|
| A recorded sample is the query's answer, under faults | Two tenants with the same eight rules, chained over three groups. 400 series, three quarters from senders that stall for 10 to 40 s. For 110 s, gateways and nodes were killed or paused in turn | About 3,200 samples a run, all right within 20 s of the last write |
| for any expression | `topk`, `absent`, `unless`, `count_values`, subqueries, `@`, offsets of both signs, floats that become histograms, late stale markers, results with a replica's label | right |
| with a pair as input | Both replicas hold samples back, one fails its scrapes, one dies. A pair had also recorded one of the metrics | right |
| across an edit | Five edits of expression, interval and offset, and then late samples | [wrong, now fixed](#an-edit-moved-the-times). [Twins stay open](#left-open) |
| on every way out | Five pinned panels on two gateways, from summaries and the cache, across a restart of all nodes. A backup and its restore, a Prometheus' remote read, and `dedup=false` | right |
| after an import | Blocks of 30 hours ago and of the last hour, under running rules | right |
| Deleting or expiring inputs changes none, and no deleted result returns | Deletions of an input, of one series of a result and of a stretch of one. Late samples before and after a restart of everything. A tenant's retention was lowered into a rule's window | No change, and none returned. Rules that lost nothing were repaired |
| A repair replaces nothing that a sender wrote | Samples at the rule's own times | [broken where the rule had no result](#left-open) |
| A quota holds up no repair | Four revisions of 40 series, at 86 of 100 series | right |
| No false or missed page | A real Alertmanager beside the first trial, with alerts in the recording group and in another | None. In three of five runs a true firing came twice. The one that was traced had its true times, as the manual allows |

## The default offset cut other groups' windows short

A group with only alerts runs at the present, and the series that it reads end 15 s earlier. So each range lacked its last 15 s.
Groups of one interval keep their distance, so this is no flicker. An alert is right or wrong for good, by its group's name.

| of 12 alert groups, all of 1 minute, in a simulation | `query_offset: 0s` | the default |
|---|---|---|
| `rate(n[2m]) > 0` never fires | 0 | 5 |
| `absent_over_time(n[1m])` fires | 0 | 5 |

The files were unchanged and right in 0.5.0. The older tests missed it since their helper sets `0s`, and the newer ones read only the newest sample.

**Fix.** An alert reads a series that the default puts behind that much earlier, with windows and offsets whole. Live, that is needed only if a selector has a window or an offset, and it costs the queries that look for a sender of the metric.

| not chosen | why |
|---|---|
| delaying each group that reads a delayed one | A group's times would depend on other files, and its alerts on senders' series would come late too. |
| the same for a written `query_offset` | Prometheus cuts those windows short, and the author has chosen that. |

A metric that a sender writes too is read as before.

## An edit moved the times

A pass read only the times of the text that it repaired. The manual's own advice, to raise `query_offset`, moves them.

- A series that had ended under the new text had no stale marker on the old times. It passed for a sender's, so `absent(x)` stayed though `x` had come.
- A series that a pass added at the old text's last time got no stale marker. Beside the new text's series, a `sum` counted it twice for 5 minutes.

**Fix.** A pass has the rule's times through all its texts (`repair.Timetable`).

## A repair that reached the present never ended

The time after the newest has nothing stored, so each pass made it due. From then on the rule was evaluated twice, the second time on the exact path: 30 further queries in 5 minutes.
Now only a series that live evaluation may not know makes the next time due.

This showed only because the fix above failed seed 41 of the random edits. The chain of passes had been broken there by luck, and now filled in a time that an edit had just passed over.
That was a gap of its own, since such times were barred only at the next look. They are now also barred before a pass. That alone mends the seed.

## Left open

The twins and the false page [were mended later](rules-last-rows.md).

- **Twins.** Their repair's state is with the first of them, and earlier texts are found by its ID. An edit that changes which is first loses both. The state would have to move with the metric.
- **A sender's sample where the rule had no result.** The first evaluation wrote nothing there, so it met no conflict, and nothing says later whose the sample is. It takes the very millisecond, as in a restore from a cluster with the same rules.
- **A false page after a collector's gateway is killed.** `TestACollectorsGatewayThatIsKilledCostsNoPage` fails in 3 of 25 seeds, before these fixes as after. In seed 24 a load of 22 s fired an alert with `for: 30s` on its recorded copy, a minute after the gateway was back.
  In seed 20 a true firing was sent a second time, dated 5 s too early. The cause was not traced. A replay that passes a hole which a retry has yet to fill would explain it.

The manual excepts backfilled samples from repair, and that showed twice. A backfill read results that its own earlier writes had just made due, so 15 of its times stayed wrong. And it gave a rule with a negative offset no samples, which was not traced.

## The older tests, read again

- Those that were deleted tested level 1, or were known bugs. Those now have tests of the right behaviour.
- A test of a wait could now pass by a repair. With the repair switched off, only two older tests of the default suite failed, both at level 3, where their wait for `up` is gone.
- `TestRulesWaitForOneOfManyTargets` had been confined to level 2, so its outcome was not checked at level 3. It is again.
- `TestNoFailureCostsAnEvaluationOrAnAlert` with `0s` runs the rules that it ran before. But it had kept a joint wait for all groups, which watched each fault for a few seconds less. It has its old waits again.
- Under faults, the default offset is covered only on the simulated clock, by `TestRecordedSamplesEndAsTheQueryGivesThem`, `TestAHeldSenderCostsNoPage` and `TestACollectorsGatewayThatIsKilledCostsNoPage`.
  The random edits set `0s`. A copy of the test above with the default offset and the joint wait passed once, in 120 s.

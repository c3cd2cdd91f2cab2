# Recording rules store dips while senders are held up

**Found by** the model that tested rules under faults: a sender that waited 2 s for a paused gateway made a rate of 50 read 44. The model that wrote the wait for senders listed the next two rows. [A new random test](j39-earlier-firings-unsent.md) found the last three.

**The rule now.** A rule waits for the senders that Tidemark has held up, for as long as they gain ground.

| dip | cause | fix |
|---|---|---|
| a paused or dead gateway | Its silence was taken for health. | If it had senders, recording rules go only as far as their series have come, for up to a minute. |
| an outage's first seconds | Gateways took 3 s to call themselves stuck, and the times before the last beat were never checked. | Each says how long its oldest write has waited, and recording stops there. The news takes up to 0.35 s, which is within a sender's usual lag. |
| a slow backlog | The wait ended at twice the outage. | It goes on while the oldest new samples get younger. The next owner knows that. |
| a second outage within a backlog | A sample of half the joined outage ago counted as recent. | A rule trails its series during an outage too, and checks earlier times if it was still behind. |
| the end of a slow backlog | A series was passed over once it lacked more than half a window, and counts in steps of a minute missed the last three. | The floor stays where the trailing began, which lasts while senders gain. Steps are 15 s. |
| false firings at a backlog's end | An alerting rule jumped to the present once its samples were under a minute old. | It trails the median of its series. |

Of 60 seeds of that test, 16 failed once the first three rows were fixed. In a last run with outages closer together, one seed of 80 had a dip, which did not repeat; the fifth row is its likely cause.

**Failed: trailing always.** That is the only cure for a sender's own lag, since until its samples come it cannot be told from series that have ended. It removed the dip of `TestKnownASenderThatLagsWithNoOutageLeavesADip`, and failed 23 other tests. In the seven that were examined, results came late.
Every recorded series, and every alert that reads one, is then a scrape interval behind, and up to 2 minutes whenever a series ends with no marker. Each evaluation also reads all of its series by the exact path, whatever summaries it has. So that dip stays open.

**Failed: trailing after late samples have stopped.** It kept a replay open behind a dead sender. It now begins only if some series is just behind.

**Cost.** Each round of writes takes one more lock. Recording trails by the time that the slowest write takes, beyond 0.1 s. For a minute after the loss of a gateway that had senders, it trails by a scrape interval, and asks one exact query for each selector and attempt. That is not measured at full load.

**Tests.** internal/rules/ruler/held_test.go and turns_test.go, `TestASenderThatNeedsOverTwiceTheOutageLeavesNoDip` and `TestASenderThatNeverCatchesUpStopsNoRuleForGood`.

## A gateway that comes back

**Found by** the model that tested these fixes. A gateway with a real Prometheus was killed for 25 s, and 4 of 16 groups then recorded the whole stop as a dip. With vmagent and 36 s, all 16 dipped.

| cause | fix |
|---|---|
| The new process took its groups back, and knew nothing of its own silence. | Gateways tell each other for how long they doubt senders. Only a doubt of their own is told, since each hop would prolong it. This alone mended the run with Prometheus. |
| The doubt ended 10 s after the return, but vmagent backs off for as long as it has failed. | After a restart it lasts as long as the silence did, and 10 s more. |

**Not chosen.** Saving the doubt in each stalled rule's state, since that is saved only once in an interval.

**Cost.** Recording trails by a scrape interval for up to 70 s after the restart of a gateway that had senders, where it did for 10 s.

**Test.** `TestAGatewayThatComesBackWaitsForItsSenders`.

With both fixes, vmagent's run still had 5 wrong results in each group, where it had 7 or 8. With `-remoteWrite.queues=1` it had none, and 33 or 34 with the first fix alone.

## A backlog that is out of order

**Cause.** A rule took a series' newest sample to show how far it had come. But each of vmagent's queues backs off with its own failed request, and the first that wakes brings the rest. The same held after an outage.

**Fix.** While senders may be backing off, a rule stops at the first hole. One range query for each selector gives each job's oldest latest sample, twice a second. An age that is two fifths above any of the minute before is a hole.
vmagent's run has no wrong result in any of 16 groups. The earlier build had 4 or 5 in each, side by side.

Two more were found by reading, and shown in the simulation. The wait for a silent gateway's senders did not go on while they gained ground. And nobody saw the quick restart of an only gateway; a process now doubts the senders for 15 s in each group that its predecessor owned.

| not chosen | why |
|---|---|
| pausing all recording for the whole back-off | Behind a load balancer nothing is missing, and chained alerts would wait for over a minute at each restart. |
| comparing each series' count of samples with its own earlier pace | It takes joins of five vectors on the gateway. The price of going by jobs is that one slowly scraped series hides short holes in its job's others. |
| doubting senders at every start of a gateway | Built. A new gateway then trailed in groups that it had only taken over, and `TestALargeRuleHasASmallStateAndStillEndsItsSeries` failed. |

**Cost.** One exact range query for each selector and evaluation, from a gateway's silence or an outage's end until the back-off is over. A true hole or a series that ends unmarked holds recording for that long: at most 70 s after the fault.

**Tests.** `TestABacklogThatComesOutOfOrderAfterARestartLeavesNoDip`, `TestOneScrapeThatComesAfterTheRestOfAnOutagesBacklogLeavesNoDip`, `TestASlowBacklogBehindASilentGatewayLeavesNoDip` and `TestAQuickRestartOfTheOnlyGatewayLeavesNoDip`.

## Senders that are slow to come back

**Found by** the model that tested clients. It showed the slow backlog behind a paused gateway with a real Prometheus. And after 72 s with every process down, vmagent's backlog began 57 s later, so rules recorded 24 wrong rates and paged falsely.

**Cause and fix.** A backlog was given up if it had not begun after half the outage. Outages and silences now allow the same back-off, from one function.

**Cost.** After an outage of under 140 s, an alert about a sender that has really died comes up to 40 s later.

**Test.** `TestRulesWaitForASenderThatBacksOffForAMinuteAfterAnOutage`.

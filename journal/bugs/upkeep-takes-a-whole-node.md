# Upkeep took up to nine tenths of a node's cores

**Found by** a model that tested plan epochs. 60 summaries of one exporter's series took 73 to 90% of two nodes of fifteen.

**Cause.** The planner had one budget for upkeep, the sum of all nodes'.

**Fix.** Each node's time is a resource, as its memory is. A census keeps each holding that takes 1/1,024 of its node's budget or more, and the rest is spread over the summary's shards. A shape remembers those holdings after an eviction. Otherwise its cost would seem to lie evenly on all nodes, and it would come back at once.

**What failed.** With only that, upkeep still took 79% in the fourth minute, although the planner was evicting by then. Nodes had one minute of accounting for all summaries, so a new one's first figure was too low. Each summary now has its own period, and a first figure after 30 s. A period ends only with some work, or an idle summary's rare upkeep would look like an overload. Two runs then gave 59% and 91%. Costs are remembered by window, and a sliding client comes back with another. Remembering them by leaf gave 41% in one run.

**Three more causes.** With all three mended, one run gave 29%, and a second on crowded cores 59%. They were not measured apart.

- A client that slides by whole seconds asks for one grid after another, and each was admitted on the same low estimate. A leaf's measured upkeep is now scaled to the steps of its next window.
- A period could end long after its last work, so early figures were too low and freed room that was not there. It now ends with work. Until a summary has a figure, its estimate counts.
- An idle replica saved up four minutes of steps, which at a step of 1 s took its core for most of a minute. It now saves up at most 24 steps, or 30 s. Idle summaries with steps under 10 s pay the fixed cost of upkeep more often.

**And two that the second run led to.** With these too, three runs gave 20%, 26% and 32%, the last two at once on four cores. The script allows 35%, and the promise is 25%.

- A visit to an overdrawn feed lasts for several plan versions, and it went on with the summaries that those had deleted. It now passes over them (`TestAVisitPassesOverSummariesThatWereDeletedSinceItsTickBegan`).
- Once one replica had a figure, the other's load counted as 0 until it had its own. It is now charged like its peer (`TestANodeWithNoFigureYetIsChargedLikeItsPeer`).

**Test.** `TestEachNodeHasItsOwnBudgetForUpkeep` and `TestALeafThatWasTooCostlyIsNotTriedOnAFinerGrid` in internal/plan/planner, and `TestUpkeepIsARateOverTheTimeThatItCovers`, `TestTheFirstFiguresOfUpkeepAreRightOnAnyBeat` and `TestAnIdlePartSavesUpFewSteps` in internal/read/node/summary.

## The node keeps to its share

New summaries still overdrew a node until they had been measured and evicted, which took minutes.

**Fix.** A node always tends the summaries whose figures fit its quarter, pinned and then older ones first. The others get only the time that is left. With none left, a new summary gets a trial of 5 ms on each shard, from which its first figure is extrapolated.
One that is held back stops covering the present after 45 s, keeps its figure, and starts again after ten minutes.

These are the busiest node's shares in each of the script's four minutes. Each row is one run, on four cores that other clusters shared, so times in the scheduler's turns were inflated, and not equally.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| before | 15% | 81% | 63% | 37% |
| the share, with a minute's worth saved up | 13% | 65% | 27% | 26% |
| only 15 s saved up, and a held part's backlog takes only spare time | 5% | 46% | 38% | 14% |
| **and the first period begins with the first series**, not while the start is queued | 15% | 36% | 21% | 11% |

**Put aside, unbuilt.** To drop summaries, as for memory: turns are timed by the clock, so one pause of the process could drop them all. To predict upkeep from warm-up: its first run ends later than the first upkeep.

**Tests.** share_test.go in internal/read/node/summary. `TestANewSummaryBeyondTheNodesShareIsMeasuredAndThenHeldBack` and `TestSummariesThatFitAreTendedWhileANewerOneIsHeldBack` fail without the share.

**Cost.** Two looks at the clock for each part's upkeep, and a pass over the summaries at each tick. Pinned summaries, and those of a frozen plan, now take the exact path as far as they pass the share.

**Still open.** A summary whose figure is too low is tended in full until the next: `TestKnownASummaryWithTooLowAFigureIsTendedBeyondTheShare`. Warm-up is outside the share. A new leader does not know what evicted shapes cost, and tries them once more.

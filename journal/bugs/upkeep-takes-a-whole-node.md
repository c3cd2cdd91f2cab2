# Upkeep took up to nine tenths of a node's cores

**Found by** a model that tested plan epochs. 60 summaries of one exporter's series took 73 to 90% of two nodes of fifteen.

**Cause.** The planner had one budget for upkeep, the sum of all nodes'.

**Fix.** Each node's time is a resource, as its memory is. A census keeps each holding that takes 1/1,024 of its node's budget or more, and the rest is spread over the summary's shards. A shape remembers those holdings after an eviction. Otherwise its cost would seem to lie evenly on all nodes, and it would come back at once.

**What failed.** With only that, upkeep still took 79% in the fourth minute, although the planner was evicting by then. Nodes had one minute of accounting for all summaries, so a new one's first figure was too low. Each summary now has its own period, and a first figure after 30 s. A period ends only with some work, or an idle summary's rare upkeep would look like an overload. Two runs then gave 59% and 91%. Costs are remembered by window, and a sliding client comes back with another. Remembering them by leaf gave 41% in one run. That is not in the code, since its test showed a summary being added twice, for a reason not yet found.

**Test.** `TestEachNodeHasItsOwnBudgetForUpkeep` in internal/plan/planner, and `TestUpkeepIsARateOverTheTimeThatItCovers` in internal/read/node/summary.

**Still open.** New summaries can overdraw a node until they have been measured and evicted, which takes minutes on a saturated node: `TestKnownNewSummariesOverdrawANodesCoresUntilTheyAreMeasured`. Next, have the node itself bound its upkeep. A new leader does not know what evicted shapes cost, and tries them once more.

# In a flood, nodes dropped an open dashboard's summaries and gave a false reason

**Found by** the model that tested scale. After 3,000 new panels had asked three times each, the nodes dropped two of a dashboard's four summaries, which were read every second, and kept most of the flood's.
The answers said that a plan version was on its way. It depends on a race between warm-up and the planner's next round, so the script often passed.

**Cause.** A full node dropped summaries by size² / series, whatever their use. A dropped one was attested like one that has not arrived.

**Fix.** A node notes when each summary last answered. It drops first those that are warming, then the unread, then those that have rested for 30 s. A new status says that the budget is the reason.

**What lost.** Use alone. Gateways read one of the two warm replicas, so the other sees the dashboard as unread too. The unread therefore go newest first.

**Tests.** `TestAFullNodeKeepsWhatIsRead`, `TestAFullStandbyKeepsWhatItHadBeforeAFlood`, `TestADroppedSummaryIsAttestedAsOverBudget` and `TestAQueryWhoseSummaryTheNodesGaveUpNamesTheBudget`. They overdraw a node by hand, with no planner.

**Cost.** Two atomic loads for each shard of a summary read, and a store once a second. If a summary in use grows suddenly, a node gives up its unread ones before it.

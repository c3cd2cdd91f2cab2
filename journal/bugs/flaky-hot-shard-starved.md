# A hot shard's test waits for readers that are not due

**Found by** running the whole suite at a load of 200 on 32 cores. `TestNoPanelLeavesItsSummaryWhileAHotShardsKeepersChange` gave up waiting for four keepers.

**Cause.** A node below a tenth of a core is never hot, and the test has only three queries at a time. Beside 28 busy loops on 7 cores, each replica had 0.07 of a core, and the test failed in the same way.
With 0.2 of a core it waits for 35 to 41 s.

**Fix,** in the tests alone. This one and the two of `readers_test.go` give up after 150 s as before if the nodes have had 75 s of CPU by then, and otherwise when they have, or after 450 s.
Run beside the failing one, with busy loops that ended after 190 s, such a wait passed. More queries at a time were not tried, since they would change the load under which panels must stay on their summaries.

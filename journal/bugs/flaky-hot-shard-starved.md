# A hot shard's test waits for readers that are not due

**Found by** running the whole suite at a load of 200 on 32 cores. `TestNoPanelLeavesItsSummaryWhileAHotShardsKeepersChange` gave up waiting for four keepers.

**Cause.** A node below a tenth of a core is never hot, and the test has only three queries at a time. Beside 28 busy loops on 7 cores, each replica had 0.07 of a core, and the test failed in the same way.
With 0.2 of a core it waits for 35 to 41 s.

**An attempt, undone.** This one and the two of `readers_test.go` waited for up to 450 s while the nodes had had under 75 s of CPU. With busy loops that ended after 190 s, that passed.
But a second reader found it less strict, since a division that is three times as slow could pass. So the limit is 150 s again, and the tests need a tenth of a core for each node.
More queries at a time were not tried, since they would change the load under which panels must stay on their summaries.

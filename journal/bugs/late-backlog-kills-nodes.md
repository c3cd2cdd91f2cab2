# A backlog behind its series' newest samples took nodes far past their memory

A model that tested nodes near their limit found it. With 340,000 series on nodes of 256 MiB, five minutes of late samples took all three to 160% of `--memory`, or 200% with a peer down. One late scrape, or an import of live series, killed them at each start.

**Cause.** A series' first late sample took 512 bytes. That started checkpoints, but no write, replay or catch-up waited for them.

**Fix.** [A node asks before it grows](../a-node-asks-before-it-grows.md), and that sample takes 130 bytes.

**Tests.** `TestLateSamplesWaitForTheNodeThatLacksRoom`, `TestANodeStartsWithinItsMemoryOnALogThatTookMore`, `TestANodeCatchesUpWithinItsMemory`

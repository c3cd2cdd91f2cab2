# One late scrape killed all three nodes, and again at each restart

**Found by** a model that tested nodes near their limit. Nodes of 256 MiB were at 79% of it when one scrape came 15 s late. All passed 167% of `--memory` within 15 s.

**Cause.** The note of each rewrite had a copy of its series' labels, which nothing counted or bounded, and which checkpoints saved.

**Fix.** [Notes are keys in a bounded list](../notes-of-rewrites.md), and are not saved. The peak is now 90%.

**Tests.** `TestRewritesOfEverySeriesLeaveLittleMemory` and `TestAStateWithManyNotesOfRewritesOpensInLittleMemory` in internal/store. `TestSummariesKeepTheirCoverageWhenTheShardNamesNoSeries` in internal/read/node/summary checks the answers.

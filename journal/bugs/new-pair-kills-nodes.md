# Giving a running Prometheus a replica's name killed nodes

**Found by** a model that tested what series weigh. Nodes of 256 MiB at 79% of their limit passed 167% of `--memory`, and refused nothing.

**Cause.** A live series' streams met no limit. Each series also kept an event that nothing counted, since its past was doubted as if a replica might have written it.

**Fix.** Streams now meet the node's ceiling. A first replica's beginning [keeps no event](../pair-events.md), and all of a choice is counted. The peak is 90%, and the streams that do not fit get 400.
Counting and shrinking alone still ended at 171%.

**Test.** `TestAPairStaysSmallAndCountedThroughTrouble/one_sender_becomes_a_pair` in internal/store, in the full suite.

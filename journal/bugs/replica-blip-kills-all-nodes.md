# One failed round of scrapes by one replica killed all three nodes

**Found by** a model that tested pairs. Nodes of 512 MiB at half their limit reached 165 to 173% of `--memory`.

**Cause.** Once any series of a shard had retired, every kin counted as one that may hand over. Each marker and each new beginning then kept an event for 15 minutes, uncounted.

**Fix.** [A kin keeps its own bounds, and events have a fixed room](../pair-events.md). The peak is now 83%. A rollout of a third of a pair's pods, which these events and [the notes of rewrites](../notes-of-rewrites.md) had held with 503 for minutes, now gets in.

**Test.** `TestAPairStaysSmallAndCountedThroughTrouble/a_fails_one_scrape_after_a_retirement` in internal/store.

# Shards that filled in turn took a node far over its exemplars' budget

**Found by** the model that [removed the rule of equal parts](small-node-drops-exemplars.md), by arithmetic.

**How it showed.** The nth shard to fill gets 1/n of the budget, which adds up to 7.5 budgets with 1,024 shards.

**Cause.** A shard with no writes gave up room only at its sweep, up to five minutes later.

**Fix.** Each second, a primary logs the room for any shard that is over a quarter beyond it. That takes no new kind of entry.

**Test.** `TestShardsThatFillInTurnGiveUpRoomBeforeTheirSweep`.

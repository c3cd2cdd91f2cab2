# A small node dropped nearly all exemplars of the shards that it led

**Found by** the model that tested the other testers' leads.

**How it showed.** With one node of 192 MiB beside two of 768 MiB, 1,365 of the last write's 2,000 exemplars were gone. The small node held 3.2 times its budget.

**Cause.** Each primary trimmed by its own budget, so the large nodes overfilled the small one. At twice its budget, that gave each of its 1,024 shards an equal part, the empty ones included.

**Fix.** Nodes tell each other their room in an optional field of their frames, and a primary takes the least among the shard's holders. The rule of equal parts is gone, since a small node that joins would now have applied it to every shard.

**Cost.** A few bytes a frame. If shards fill one after another and then get no more, a node could be [further over its budget](idle-shards-overfill-exemplars.md).

**Tests.** `TestEveryShardKeepsTheExemplarsThatItsSmallestHolderHasRoomFor`, `TestShare`.

# One small write from replicas with close timestamps held its shard

**Found by** the model that tested the core.

**How it showed.** One series from eight replicas, with 8,000 samples each and gaps of 8 and 40 ms in turn, got 503. No other write was acknowledged for the 45 s that the script watched.

**Cause.** To find a better replica's nearest shown sample, the choice judged every hidden one within 10 s, for each sample anew. That ran under the shard's lock, and no bound counted it.

**Fix.** The search ends after 12 samples, which is still 10 s at an interval of a second. And the choice counts its judgements. Under the lock it may make six for each loaded sample and 4,096 more.
Any excess comes from one budget for the whole entry, beyond which the choice is left to reads. The same holds for the events of [handovers](../pair-handovers.md). The write now takes 0.2 s.

**Cost.** One addition for each judgement. A read of such a series makes the whole choice itself, outside the lock, and cannot be cancelled within it.

**Test.** `TestAnEntryLeavesACostlyChoiceToReads`.

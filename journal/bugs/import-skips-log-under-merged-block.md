# An import left out the log's samples under a merged block

**Found by** the model that tested the operator's tools. Prometheus showed 1,220 samples, and `import` stored 1,020 and exited with 0. One of 115 random histories had it too. So has 0.4.0.

**Cause.** The log was read from where the ordinary blocks end, so that samples which were deleted in those do not return. A block of late samples can lie ahead of that.
If Prometheus merges it with ordinary ones, the result has no mark of it, and seems to cover two hours that are still only in the head.

**Fix.** Prometheus cuts a block off its head only once it has a sample half a block later. So `headStart` moves a merged block's end back until the log passes it by so much.

**What the first fix missed,** as the model that tested it found: a block that `clean_tombstones` has rewritten has one parent, and the fix asked for two.
Allowing one then revived 21 deleted samples where Prometheus' blocks were under two hours, since that parent does not tell their length. A later tester found that, and took the length from a block of late samples.
`TestARewrittenBlockEndsAtACutIfBlocksAreShort`. With short blocks and no block of late samples, a rewritten one can still be misjudged; that was not run.

**Not chosen.** Reading the whole log, which revives samples that were deleted after their block was cut.

**Cost.** One more pass over the log. A Prometheus that restarts in that state drops those samples itself. The import still has them, even if they have been deleted since that restart.

**Test.** `TestALogIsReadUnderABlockThatLateSamplesHaveStretched`, which also deletes on both sides of the cut.

**Later.** The length of a cut was still a guess where the last block had been rewritten and no block of late samples was left. With cuts of half an hour, the guess of two hours revived samples that had been deleted in that block.
The import now stops there and asks for a snapshot, which has no log. That also stops the rare folder for which the guess was right. `TestARewrittenBlockEndsAtACutIfBlocksAreShort`.

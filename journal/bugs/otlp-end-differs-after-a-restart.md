# An old version's end is late or missing after a failed request

**Found by** `TestAMetricThatMovesAnswersLikeItsTwin/with_faults`, which failed once in the full suite and in 1 of 24 loaded runs. The model that followed up doubts then showed it with no restart: after a 503 and a retry, `sum(depth)` was 83 for 60.

**Cause.** A gateway asks for [that stale marker](../../docs/internals/otlp.md#ending-renamed-series) only while the new series is new to it. It remembered the series after the request's first round. If a later round failed, it had neither stored the marker nor learnt that two versions overlap, and the retry no longer asked.
A moving metric makes a second round likely, which is why the twins differed.

**Fix.** A series stays new until a request that has it has wholly succeeded, its follow-up included. Forgetting it after a failure was rejected, since a sender that has timed out can retry while the first try still runs. The cost is that a retry sends its new series' labels again.

**Test.** `TestAnOldVersionEndsWhereverTheFirstExportOfTheNewOneFails` fails the request after each number of entries. Four of those fail without the fix. The twins' test is unchanged.

## A second cause

That fix was right, and the twins' test still failed in 1 of 48 loaded runs, in the same way. This time no node was failing. A deletion had just taken the old version's marker, and the next export guessed it again.

A shard puts that marker at the new version's first export, which it looks up in its own samples. But a sender with no `instance` has its series spread by all their labels, so the two versions share a shard only by chance.
Where they did not, the marker went to the time of the latest export, and both versions counted until then. The metric that stays had them on one shard, and the one that moves did not. An old version's export that comes late has the same effect, with no deletion.

**Fix.** A shard that lacks the new version's series says so in its reply. The gateway then reads when that series began, and ends the old one there. The shard stores what it did before, and an earlier release's gateway takes the reply as it did, so this needs no level.
It costs one read for each metric at a library's upgrade, only for such senders.

Ending the old version at the process's start was rejected, since every upgrade would then leave a gap of one interval. Never looking at the new series would have made the twins alike, and both wrong.

**Test.** `TestAnOldVersionEndsAtTheSameTimeOnWhicheverShardItsSuccessorIs`.

With both fixes, the twins' test passed 120 runs of 120 on a loaded machine.

# A shard whose every copy was unreadable stayed down after `accept-loss`

**Found by** the model that wrote that command.

**How it showed.** On a single node, one changed byte in a checkpoint was enough.

**Cause.** A broken copy proposes no view, and waits to be replaced from a leader. With only such members there was none.

**Fix.** Under a view that gives up, a broken member first tries the bucket, then its checkpoint without the log, and otherwise begins empty. The folder is renamed, not deleted.

**An option that lost.** Opening the checkpoint without its unreadable files would keep more. But the position would stay while the samples changed, so replicas, summaries and caches would disagree. A new position would make the shard skip the deletions that it must repeat.

**Test.** `TestAShardWhoseEveryCopyIsUnreadableGoesOnAfterAnAcceptedLoss`, on one node and on three.

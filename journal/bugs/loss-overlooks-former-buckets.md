# A loss gave up samples that a former bucket had

**Found by** the model that tested the operator's tools, in four ways. Each takes a change of `--bucket`, `--local-retention`, and the loss of all of a shard's disks.

| what else happened | samples after `accept-loss` |
|---|---|
| the new bucket lacked an object, or had it damaged | 3,480 of 4,800 |
| its only manifest was damaged | 0 of 2,400 |
| of two former buckets, the one that is listed first failed | 2,400 of 4,800, in silence |
| a metric was widened during the first upload | 0 of 2,400, in silence |

**Cause.** [The fix before](loss-ignores-former-bucket.md) chose one bucket for each shard, and then read only that. Its journal claimed more than it did.

**Fix.** After a loss, all buckets are one store. `lastSaves` orders their heads by position, and keeps apart what cannot be read. A load takes each object from any bucket
that has a sound copy. The search for a moved metric goes through all buckets' manifests, back to the latest that is settled.

**A mistake next to it.** Once an operator had settled for a save in another bucket, a node that could not see that bucket loaded an older one. It now waits.

**Cost.** A load begins again for each damaged object that another bucket has. A metric that moved before any readable bucket had a settled save waits for a former bucket that is gone, until `widen --cancel`.

**What is left.** That search reads an object from another bucket only if it is missing. A damaged one holds the move up.

**Tests.** Those of `internal/bucket/uploader/lastsave_test.go`.

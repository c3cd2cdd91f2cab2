# A loss during the first upload to a new bucket opens empty shards

**Found by** the model that tested the operator's tools. A cluster with `--local-retention` got another `--bucket`, and its nodes lost their disks before any shard was saved there. After `accept-loss`, queries had 0 of 2,400 samples, though the former bucket had them all.
`bucket sync` then succeeded, which tells an operator that the former bucket can go.

**Cause.** Reads and saves had learned to look in former buckets for objects. The search for a shard's last manifest had not, and took a claimed bucket without one for a shard that was never saved.

**Fix.** That search covers former buckets, by [one rule](loss-passes-damaged-manifest.md). So does the search for a widened metric's old shards.

**Cost.** A former bucket that is gone for good costs a second `accept-loss`, but only for shards that no other bucket has. One that hangs adds 5 s to each shard's load.
A cluster that has never had `--local-retention`, or is not finalized, does not remember its former buckets. Its former bucket is a backup, which restores into a new cluster.

**Test.** `TestALossBeforeTheFirstSaveInANewBucketGoesOnFromTheFormer`.

# A loss during the first upload to a new bucket opens empty shards

**Found by** the model that tested the operator's tools. A cluster with `--local-retention` got another `--bucket`, and its nodes lost their disks before any shard was saved there. After `accept-loss`, queries had 0 of 2,400 samples, though the former bucket had them all.
`bucket sync` then succeeded, which tells an operator that the former bucket can go.

**Cause.** Reads and saves had learned to look in former buckets for objects. The search for a shard's last manifest had not, and took a claimed bucket without one for a shard that was never saved.

**Fix.** That search covers former buckets, by [one rule](loss-passes-damaged-manifest.md). So does the search for a widened metric's old shards.

**What failed.** The first fix passed over a failing former bucket once another had the shard, to spare operators who had removed it. The model that tested that went from bucket A to B and back, and had B fail during the loss. Shards opened from A's old save, with 2,400 of 4,800 samples.

**Cost.** A former bucket that is gone for good costs a second `accept-loss` at every later loss. One that hangs adds 5 s to each shard's load.
A cluster that has never had `--local-retention`, or is not finalized, does not remember its former buckets. Its former bucket is a backup, which restores into a new cluster.

**Test.** `TestALossBeforeTheFirstSaveInANewBucketGoesOnFromTheFormer`, with a new bucket that is empty or has an older save.

# A restore or an import stored very wide padding

**Found by** the model that [bounded the padding in 0.2.0's files](upgrade-drops-empty-buckets.md), by reading. The model that tested backup, restore and import then got 422 for the neighbours of a histogram of 100,000 buckets.

**How it showed.** A histogram of one bucket shared a chunk of Prometheus with one of 5,000. It was imported with 5,000, which then counted as its sender's.

**Cause.** Only the store's reader had the bound.

**Fix.** Both commands apply the same bound as they read. A backup's manifest now says that its empty buckets are the senders', so only earlier backups are bounded, and those that have lost their manifest.

**Test.** `TestVeryWidePaddingIsNotLoaded`. Its earlier backup is a new one with that field taken out.

**Cost.** A sender that lists over 4,096 empty buckets loses them in an import.

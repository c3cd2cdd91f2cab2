# Replicas can differ in the empty buckets of histograms that 0.2.0 stored

**Open.** **Found by** the model that fixed [the upgrade's dropped buckets](upgrade-drops-empty-buckets.md), when it checked that fix.

**How it showed.** Under 0.2.0, 40 series got 40 samples, one node was restarted, and 40 more samples came with a first negative bucket. With each node paused in turn,
`sum(histogram_quantile(0.2, g))` at an early time was -4.25, 4 and 4 under 0.2.0, and -4.25, -4.25 and 4 after the upgrade. The samples as sent give 10. No count differs.

**Cause.** 0.2.0 padded a sample to the layout of later ones in its chunk, and each replica ended its chunks at its own checkpoints.

**Why it stays.** 0.2.0 wrote the same bytes for a bucket that was padded in as for one that was listed while empty, so no reader of a file is right for both senders.
Dropping all empty buckets was tried: it gave 10 on every replica here, but changed the answers for senders with a fixed layout, which 0.2.0 had right. Keeping them leaves each replica's data as it was.

**Not tried.** Dropping only buckets that fill later in the same block. It is a guess too, and a backup does not show where blocks ended.

**Test.** `TestKnownReplicasOfAReleaseDifferInEmptyBuckets`, expected to fail.

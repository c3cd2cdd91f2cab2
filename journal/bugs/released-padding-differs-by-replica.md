# Replicas can differ in the empty buckets of histograms that 0.2.0 stored

**Open.** **Found by** the model that fixed [the upgrade's dropped buckets](upgrade-drops-empty-buckets.md), when it checked that fix.

**How it showed.** Under 0.2.0, 40 series got 40 samples, one node was restarted, and 40 more samples came with a first negative bucket. With each node paused in turn,
`sum(histogram_quantile(0.2, g))` at an early time was -4.25, 4 and 4 under 0.2.0, and -4.25, -4.25 and 4 after the upgrade. The samples as sent give 10. No count differs.

**Cause.** 0.2.0 padded a sample to the layout of later ones in its chunk, and each replica ended its chunks at its own checkpoints.

**Why it stays.** 0.2.0 wrote the same bytes for a bucket that was padded in as for one that was listed while empty, so no reader of a file is right for both senders.
Dropping all empty buckets was tried: it gave 10 on every replica here, but changed the answers for senders with a fixed layout, which 0.2.0 had right. Keeping them leaves each replica's data as it was.

**No reader of one replica's files can mend it.** Let a bucket be first listed at sample k of a series. A replica whose chunk begins at k-1 holds the same bytes as if it had been listed from k-1 on.
So a reader on which replicas agree must read "listed from k" and "listed from k-1" alike, and by induction it must not heed where in the series the bucket was first listed.
It then gives one answer for a sender that listed the bucket from the start and for one that added it last, and so is wrong for one of them, also for samples that every replica has right today.
Dropping the bucket is the attempt above. Padding with it back to the series' beginning would turn the 10 above into -4.25 everywhere.
Dropping only the buckets that fill later in the same block is no such reader: it would make replicas differ for senders with a fixed layout.

**Failed attempt: recopying at the upgrade.** It was played on real processes with the copy that exists. 0.2.0 stored 40 such series on three nodes, which were upgraded. Then each node in turn was emptied and caught up.
The query was the one above, whose right answer is 10, with each node stopped in turn.

| under 0.2.0 | after the upgrade | after recopying |
|---|---|---|
| other writes before and after the new bucket, one node restarted between | -4.25 three times | -4.25 three times |
| other writes only after it, one node checkpointing every second (two runs) | -20 three times | 10 three times |

No sample was lost, and neither setup showed the replicas differing beforehand. In the run that counted copies, the first node made none: it replayed its peers' log, which still began at the first entry and has the samples as sent.
Old data has no log, so there a recopy can only spread one replica's padding, as in the first row. It also overwrites a replica that had a sample right, and nothing tells which one had.
To make them agree for certain, one source must hold through failovers while the other two copies of all old data are replaced, just when there is no way back. That risk buys no right answer, so it was not built.
A backup and a restore into a new cluster make the replicas agree with the old folders kept, and the samples pass retention in the end.

**Test.** `TestKnownReplicasOfAReleaseDifferInEmptyBuckets`, expected to fail.

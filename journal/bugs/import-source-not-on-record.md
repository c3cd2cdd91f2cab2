# An import guessed from times whose the stored samples were

**Found by** the models that tested the operator's tools and pairs, as three bugs: [a late block that comes first](import-late-block-named.md), [a lone scrape stored twice](import-pair-two-scrapes-twice.md),
and [a new beat at a block's edge](import-named-new-beat-at-block-edge.md). It is fixed for imported samples, and open for others.

**Cause.** The cluster did not know whose a stored sample was. One replica's uneven samples and two replicas' scrapes can have the same times.

**Fix.** A run of history names its source, and the shard stores that for each sample as a float under a second key. A sample is never judged against its own source's, and always against another replica's.
The interval is then taken from the nearest scrapes of both. For a run of one or two samples the command sends that of the target's `up`. A pair that is writing tells whose its recent samples are.
Late samples with no label are recorded as such, and are no evidence of a second replica.

**Rejected.**
- Stretches of time for each shard or target. They overlap as soon as two replicas, or two pairs, are imported.
- Stretches for each series in the shard's state. That is memory for every series that was ever imported, in every checkpoint.
- Taking a writing replica for another whenever its id differs. A name in the URL, or a label made up for the import, gives one Prometheus two ids.
- A hidden series. Every reader and the series limit would have to know of it.

**Failed attempt.** The median of eight gaps on either side took a lowered interval too early, and stored four scrapes twice. Five equal gaps among the nearest six now come first.
Judging recorded rivals apart from the samples of no source saw a hole where their record ended, so a second import added a sample.

**Tests.** In internal/store/pair, `TestALoneScrapeFarFromTheOtherReplicasIsStoredOnce` and those after it. In internal/store, `TestASamplesSourceIsKeptAsLongAsTheSample` and the two after it.
In e2e/operate, import_late_test.go. The import model now shuffles the late block too, and excuses a lone scrape only beside remote write of one replica alone.

**Still open.** Samples that were restored, stored by 0.2.0, imported with no label, or remote-written by a pair that no longer tells, have no source. Take samples every minute, 5 s off an import's beat of 15 s.
If they are the same replica's late ones, all must be stored. If they are another's that scraped more seldom, storing all gives false resets. The cluster holds the same bytes in both cases, and the command reads the same block.
For 0.2.0's data and for no label, nothing can tell. Backups could carry sources, and remote write could record them at a second float for each sample; neither was built.
`TestKnownRestoredSamplesCanPassForAnotherReplicas` and `TestKnownTimesAloneMisjudgeAnEdge` show it. So does the import model's seed 11, with two remote-written samples; seeds 0 to 10 pass.

**Cost.** For 10,000 series of 470 samples with a label, the segment grew from 2.52 to 3.19 MB, and to 2.89 MB with none. An import of them into one node on three shared cores took 1.3 and 1.5 s, where it had taken 0.9 and 1.0 s.
A deletion looks up two keys for each series. Remote write and queries do nothing new.

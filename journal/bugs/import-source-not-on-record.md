# An import guessed from times whose the stored samples were

**Found by** the models that tested the operator's tools and pairs, as three bugs: [a late block that comes first](import-late-block-named.md), [a lone scrape stored twice](import-pair-two-scrapes-twice.md),
and [a new beat at a block's edge](import-named-new-beat-at-block-edge.md). It is fixed for imported and restored samples. For others a guess now fails the command, but for two cases.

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

**Second fix.** A restore lost the sources, and a guess still gave exit code 0.
- A backup holds the sources in frames of their own. A restore sends them once its samples are stored, so they have no part in which samples it stores.
- The shard says which samples it left out without evidence, and which it stored close to one of no source. Either gives exit code 1. What is stored is decided as before.
  Evidence is a source on record, a pair's state that names another replica as the neighbour's writer, or two sides that scrape in turn.
- An import makes a second pass over the blocks in which it guessed, when all its blocks have recorded their samples. For that, the mark at a load's ends moved to a key of its own: it had kept those samples from getting a source.
- A named import that met another value left it out as the other replica's, even where the record said that it was its own. That is now a conflict.

Its tests are `TestWhatTimesAloneCannotSettleIsReported`, `TestTwoSendersThatScrapeInTurnAreNoGuess`, and in e2e/operate `TestARestoreKeepsItsSamplesSources` and those after it.
Taking a folder for all that its Prometheus has was rejected: a snapshot looks like any folder of some blocks. So was recording a pair's turns when a series retires, which costs memory for every series that ends.

**Still open.** Both cases need samples of no source: stored by 0.2.0, imported with no label, or remote-written by a pair that no longer tells.
- Take stored samples every 30 s, midway between an import's. If they are its own late ones, all must be stored. If they are the other replica's, none may be, and the documented import of a pair must succeed.
  The cluster holds the same bytes in both cases, and the command reads the same block. `TestKnownEverySecondSampleLatePassesForAnotherReplica`.
- A lone sample 20 s before a beat of 60 s is the other replica's scrape, or the first of its own burst. It is stored and reported. A second run finds it there, as it would one that remote write had brought, and says nothing.
  `TestKnownALoneScrapeBesideUnrecordedSamplesCountsTwice`.
  The import model meets a variant with seed 11 (`-import-seeds 14`), and fails on it: b alone wrote two scrapes of a series, and a's only float lies 64 ms before the first. Two stored samples show no beat,
  so it is stored, with exit code 1. The model excuses only gaps of 10 s or more, and was left so. `TestKnownALoneScrapeBesideAShortRemoteWriteCountsTwice`.

**Cost.** For 10,000 series of 470 samples with a label, the segment grew from 2.52 to 3.19 MB, and to 2.89 MB with none. An import of them into one node on three shared cores took 1.3 and 1.5 s, where it had taken 0.9 and 1.0 s.
A deletion looks up three keys for each series. A backup asks twice for each page, and a restore sends a second float for each sample that has a source. A tester's restore at the series limit then took 239 s where it had taken 78, in one run each, and showed 100% meanwhile.
A right guess gives exit code 1 too, until both replicas have been imported. Remote write and queries do nothing new.

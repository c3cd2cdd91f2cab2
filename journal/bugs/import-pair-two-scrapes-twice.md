# Importing both replicas stored a young series' first scrapes twice

**Found by** a model that tested pairs. Earlier fixes of the same rule caused it; 0.2.0 was right.

**How it showed.** A series began two scrapes before remote write. After both snapshots were imported it had samples at 0, 2, 15 and 17 s, and `increase` was 2,111,876 for 3,000.
The finder's random runs of 200 series had 22 and 11 such seams.

**Cause.** Three faults of the rule.
- The stored samples beside a history were counted against the beat of those within it. They are a mixture of both replicas', so one seam outvoted a short list.
- At an edge, the beat was sought only among samples that the history lacked, and a whole history was given the 10 s that are meant for a lone sample.
- A history that began after the newest stored sample was not judged at all.

**Fix.** Samples within a history are evidence by themselves, and neighbours can only add to it. At an edge, the history and all that is stored must keep one beat to 1%, and then half an interval counts.
A history that follows the newest sample is judged if a label or a pair shows replicas. A list is steady within a tenth of its interval, no longer a quarter, which uneven series often met.

**Test.** `TestScrapesFromBeforeRemoteWriteAreStoredOnce` in internal/store/pair, and the seeded `TestImportModel…` in e2e/operate (`-import-seeds`), which states the invariants and runs the program.
The finder's random runs have no seam on seeds 1 and 2.

**Failed attempts.** Half an interval at every edge lost a burst, and the samples of a lowered interval. Taking one stored sample within a merely steady history for a replica lost samples of uneven series.

**Not built.** Sending each block's bounds needs a new field in requests and in the log, and settles only neighbours within the same block. Only a record of whose each stored sample is would settle all.

**Left open then,** and since mended where [the source is on record](import-source-not-on-record.md).
- import-pair-lone-scrape-twice: a sample that is alone in its run, and 10 s or more from the other replica's, is stored though it is nearer than half an interval. That takes an interval over 20 s.
  Leaving it out would lose one Prometheus' bursts. The model allows this case, and still demands that no counter falls.
- The same with at most three samples between the two replicas' runs and neighbours, at any distance: one gap is no beat, and one Prometheus' uneven series looks the same.
  The model does not allow this, so its seed 5 fails on one series. Seeds 0 to 8 pass otherwise.
- [A late block that is imported first](import-late-block-named.md). The model showed that it needs no label if about every second sample of a series is late. The model gives that block with the others or last.

**Cost.** Each run of a named import, or of a load into a series that a pair writes, now reads its stored neighbours also when it is the newest. Not measured.
If a named replica's late block is imported first, a single late sample off the beat now also passes for another replica's.

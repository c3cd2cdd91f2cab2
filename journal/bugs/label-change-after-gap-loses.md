# A change of a label just after a gap cost samples below the quota

**Found by** the model that tested clients. 0.4.0 has it too.

**How it showed.** A Prometheus with 7,000 series under a quota of 10,000 lost 3,005 samples after three failed scrapes. A pair was also refused if a label changed about 15 s after one replica had lost the target.

**Causes.** [Successors get in](label-change-loses-under-quota.md) in place of series whose next sample is due, and three guesses of that were wrong.

- A series' last gap was taken for its interval, although it was the hole.
- A pair's delayed marker lies after every sample, and was taken for the newest. So the old series seemed proved to go on.
- A replica that had lost the target was never due, but can be the first to bring the new label.

**Fix.** A series holds its place against successors only while each of its senders keeps a beat by which no sample is due. A beat is two gaps that agree within a tenth, or a series' first gap.
One bit of the series remembers that, so nothing is read. A pair's newest time is that of its streams.

**Attempt that lost.** Reading the samples of each series that is not steady, for their median gap. That mended 2 of the test's 7 cases: no pair's, and not a sender that scrapes out of turn after a pause.
It would also have read those series in each count of a backlog.

**Measured.** A Prometheus pair sent to 49 tenants, each with 60 series under a quota of 72, whose label changed at various times after a fault or without one. 14 got 400 before, and none after.
Three more tenants doubled their series, and ended at their quota with both builds.

**Cost.** Real growth can pass the quota for a scrape or two in more cases: beside a sender with no beat, for two scrapes after a hole or a node's restart, and until a silent replica's streams retire.

**Tests.** `TestASeriesLeavesRoomAtAnyScrapeAfterAFault`, `TestASeriesThatIsBackOnItsBeatLeavesNoRoomBetweenScrapes`.

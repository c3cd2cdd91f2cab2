# A pair mixes replicas within one scrape of a target

**Found by** the models that built the pairs, which listed it as known. It is fixed in part.

**How it showed.** The series of one target had different replicas' samples of one scrape: at a new target's first scrapes, and for up to 100 s after a stall.
`TestRacingReplicasStoreEachScrapeOnce` had lost the assertion that excludes this. Scrapes five minutes apart gave an extra sample.

**Cause.** A series' first sample was stored from whichever replica came first. A standby with a backlog waited 6 s in all, even for a writer that was on its way.
An unknown interval was taken for a minute.

**Fix.** A series that begins in a backlog over a minute old waits up to 6 s for a second replica, and goes to the first that scraped it. A standby does not overtake a writer
whose backlog is moving, and the time for which a shard is away does not count as waiting. No standby overtakes before the interval is known.

**Test.** `TestRacingReplicasStoreEachScrapeOnce` in e2e/operate has the workload and the assertion of 0.1.0, and covers the first scrape of its own first workload too.
`TestTheFirstToScrapeWritesASeriesThatBeginsWithBacklogs` in internal/write/route forces the order. "five minutes between scrapes" is a case of `TestWhichReplicaIsStored`.

**Second fix, for live samples.** Any threshold in time is a race between the requests of one scrape, so a sample must be able to go again. It is [tentative](../pairs.md#tentative-samples) until the
other replicas have passed its time, and the rule then takes the samples in the order of time. `TestATargetsSeriesAgreeAtEveryScrape` passes, and the model now requires equal results of series that were sent the same scrapes.

**Third fix, for three or more replicas.** Which standby stands in depends on what each holds, and they came to hold it in the order of arrival. While two standbys are scraping, their samples now go through the queue.
One that has been silent for four scrapes does not count, so a pair whose pods were renamed leaves its draft. In the first 10,000 worlds, those with many replicas that mix fell from 9 to 5.
The first try gave 47 worlds two writers for good, which led to [an older bug](pair-late-for-ever.md). `TestTheSameOfSeveralStandbysStandsInForEachSeries` shows the fix.
With 50,000 series of three replicas on one shard, in one run, heap rose from 1,592 to 2,536 bytes a series and a scrape of all three from 2.3 to 7.5 µs. Two replicas pay nothing.

**Still open, and why.** `TestKnownATargetsSeriesDifferWhereTheWritersSamplesOfOneNeverCame` shows the first two, and `TestKnownATargetsSeriesSeldomDifferAtAChangeOfWriter` the last.

- **The writer dies with a scrape sent for some series only.** No fix is possible. In one history it sends `m_bucket` at 150 s and is well, and `m_count` follows in the next request. In the other it dies after the first request.
  That request must be answered before they differ, and no sender says how many series a scrape has. After its 204 the sample stays, and `m_count` has none of that replica.
- **One queue stalls for over four scrapes and 30 s.** The series looks the same if the writer has died, and then the standby must get 204 in the end. So there is a bound, and [memory](pair-writer-stop-fills-nodes.md) sets it.
  I weighed waiting longer while the shard hears the writer in other series. But names differ only among senders of one series, so `a` of another site would count. Shards with and without that site
  would then give up at different times, and mix a target where today they agree. Not built. So the model excuses samples that are later than that bound, and `TestKnownATargetsSeriesDifferAfterAStallOfUnderFourMinutes` has the worlds that fail with its old one.
  Beyond the usual 640 worlds a few mix in the last interval before the bound, such as 1,497 and 2,185.
- **Seldom, one change of writer.** Of worlds 8,000 to 19,999, ten with two replicas did, before the third fix. Those that I traced had a [misjudged interval](pair-interval-misjudged.md), or replicas exactly half an interval apart,
  where a jitter of 2 ms in the estimate decides. Not mended. None had a shuffled backlog, since the model excuses those as too late.

| weighed, and not built | why not |
|---|---|
| a request with a new series waits | Under churn every request has one, so the queue would stall into a takeover. |
| an arbiter for each target | Every new series and every takeover would depend on one more shard. |

**Cost.** A replica that replays a backlog with series of its own waits 6 s once a minute. A standby's backlog goes no faster than a writer's that is moving,
and its request gets 503 if shards keep it waiting past its deadline. For tentative samples, see [the figures](../pairs.md#tentative-samples).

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

**Still open.** `TestKnownATargetsSeriesDifferWhereTheWritersSamplesOfOneNeverCame` shows the first two.

- The writer dies with a scrape sent for some series only. Those have been acknowledged with 204, and the others never come. Agreeing would need every scrape to be held until all its series have come, which no sender tells.
- One queue stalls for over four scrapes and 30 s. The bound is [memory](pair-writer-stop-fills-nodes.md).
- In the model, while that bound was five minutes, 15 of 8,000 worlds with two replicas differ at one change of writer, all after a new interval or a shuffled backlog. Those bear on seniority at different moments in different series.
- With three or more replicas, which standby takes over can depend on the order. Queueing all their samples would mend that, but a pair whose pods have been renamed would then never leave its draft.

| weighed, and not built | why not |
|---|---|
| a request with a new series waits | Under churn every request has one, so the queue would stall into a takeover. |
| an arbiter for each target | Every new series and every takeover would depend on one more shard. |

**Cost.** A replica that replays a backlog with series of its own waits 6 s once a minute. A standby's backlog goes no faster than a writer's that is moving,
and its request gets 503 if shards keep it waiting past its deadline. For tentative samples, see [the figures](../pairs.md#tentative-samples).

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

**Still open.** Live samples can be mixed at a target's first scrapes, around a stall, and again and again where scrapes differ in length by seconds.
`TestATargetsSeriesAgreeAtEveryScrape` in internal/store shows each. These were weighed, and none was built:

| to agree on live samples | why not |
|---|---|
| a request with a new series waits | Under churn every request has one, so the queue would stall into a takeover. |
| a new series' first sample is held, with 202 | A series that only one replica has would be in no answer for about 15 s, with no other sample near it. |
| an arbiter for each target | Every new series and every takeover would depend on one more shard. |
| no wait after a short lateness | A standby whose clock is ahead would take over at every scrape. |

**Cost.** A replica that replays a backlog with series of its own waits 6 s once a minute. A standby's backlog goes no faster than a writer's that is moving,
and its request gets 503 if shards keep it waiting past its deadline.

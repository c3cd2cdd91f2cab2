# After an outage every recording rule read all of `up`

**Found by** the model that tested clients. With 20,000 targets and 500 small recording rules, the probes took 2.5 to 2.9 of 3 cores, and alerts in the same groups were up to 66 s late. With 50,000 targets a probe passed the query memory of a gateway of 512 MiB. No release has this.

**Cause.** [Watching `up`](rules-ignore-series-born-in-outage.md) ran each check once for each rule, and the check for a single silent series brought every series to the gateway.

**Fix.** A rule that watches `up` waits for the next whole second, and checks its senders as of then. So a tenant's rules send the same queries, and a gateway runs each once. No answer is older than the round that uses it. The shards first count whether `up` can have a silent series, and only then are series compared.

**Not chosen.** Keeping answers for a second or two: an old answer says nothing of the newest times. Comparing only counts: a new target would hide a silent one. Dropping the stand-in at a limit: that would make times final too soon.

**Cost.** While senders are held up, such a rule's round takes up to a second longer. Each distinct `query_offset` and each distinct matcher of `job` or `instance` has its own queries. If the count finds a candidate and the comparison passes a limit, rules wait until late samples have stopped coming.

**Measured.** The same 20,000 targets take 0.25 to 0.55 cores, and the slowest page after the pause takes 16 s, against 11 s before rules watched `up`. With 50,000 targets and 512 MiB no probe fails, and it takes 15 s. One run each, beside other work on the same cores.

**Tests.** `TestTheQueriesOfUpDoNotGrowWithTheRules`, `TestRulesGoOnAfterAnOutageThoughUpHasTooManySeriesForAGateway` and `TestRulesWaitForOneOfManyTargets`.

# A tenant passed its quota with replicas

**Found by** a model that tested the walls between tenants.

**How it showed.** Under a quota of 10, one series had 20,000 streams, and a query of it kept the nodes busy long after its timeout.

**Cause.** A quota counts a series once, and nothing but the nodes' series limit bounded its streams.

**Fix.** Under a quota of series, a series has at most 100 streams in memory. A gateway asks for the names that it has before it defines one, and gives 400 for a new name beyond that.

| option, reasoned and not built | why not |
|---|---|
| streams beyond a few count as series | A pair whose pods keep getting new names would lose samples near its quota. |
| a bound on the nodes | It would be exact, but needs another result for a log entry, and would refuse a restore of a pair's long history. |

**What stays.** Requests that are under way together do not see each other's names, so each can add up to 100. A tenant with no quota of series has only the nodes' limit,
and the choice among thousands of streams still does not stop with its query.

**Cost.** One more look-up for a request that defines streams under a quota, and an optional field in its reply.

**Test.** `TestAQuotaCountsASeriesReplicasOnceAndBoundsThem`. It replaces a test that demanded 500 stored replicas.

## That fix made a new bug

The model that tested it restored a series that had had 110 replicas' names over 14 days. The live sender's next name then got 400. Streams that only a load has brought no longer count, as its series do not.
`TestLoadedReplicasAreNoneOfThoseThatAQuotaCounts` shows it.

# Giving a running Prometheus a replica's name killed nodes

A model that tested what series weigh found it. At 79% of the limit, the label `__replica__` took two nodes past 167% of `--memory`, and every write got 204.

**Cause.** A live series' first 16 streams were exempt from the ceiling as well as from the limit.

**Fix.** They meet the ceiling, and the node measures itself as they come. [The rule](../a-node-asks-before-it-grows.md#smaller-and-counted) says which wait and which get 400.

**Open.** A repair of rules writes streams too. A repaired series stays as large as a pair's after they have retired, so the limit falls: `TestKnownARepairedSeriesStaysAsLargeAsAPairs`.

**Tests.** `TestAFullNodeTakesNoNewStreamsOfItsLiveSeries`, `TestANewStreamOfALiveSeriesMeetsTheCeiling`, `TestWhatANewStreamNeeds`

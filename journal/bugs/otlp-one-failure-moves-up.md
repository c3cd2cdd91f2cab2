# One failed scrape moved a healthy target's `up` to another series

**Found by** the model that tested the latest fixes to OTLP. [One of them](otlp-dead-twin-is-subset.md) had caused it.

**How it showed.** Nine hosts with no name scraped the same loopback address. After one failed scrape, the plain `up` stayed 0 for five minutes and `count(up)` was 10.

**Cause.** A failure whose attributes no known target had was taken for a process of its own. But a gateway remembers eight targets at an address, and need never have heard of the one that fails.

**Fix.** That rule is undone. A longer memory would not do, since a gateway that has just started, or that gets only some requests, knows as little.

**Test.** `TestAFailureThatNoKnownTargetHasMovesNoSeries`.

**Cost.** The older bug is back: with no pod or host name, a twin that was never up writes into the other's `up`, also if it has an attribute of its own. `TestKnownADeadTwinOfAnotherClusterWithNoHostNameSpoilsUp`
has the assertion that the undone rule's test had.

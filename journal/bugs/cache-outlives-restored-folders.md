# A gateway's cache gave old answers after data folders were put back

**Found by** the model that fixed the stale refs, by reading.

**How it showed.** In a test, a gateway that ran on while the nodes were replaced by ones with other samples at the same log positions answered from its cache: 1 for 2.
It needs a cached result that is not refreshed until the new logs have passed its positions, in the same epoch.

**Cause.** A refresh asks what has been written since a position. Two starts from one copy open the same epoch, so a position does not name one history. Shared rounds and pod hints relied on that too.

**Fix.** A gateway sends each position with its age, and a node disowns one that is older than its own process. Folders go back only while every replica is down.

**Test.** `TestACachedResultDoesNotOutliveTheFoldersThatItCameFrom` and `TestNewsHasAGapAfterAPositionFromBeforeTheNodeStarted`.

**Attempts and guesses.** A salt for each epoch would have to be stored, or idle shards could never be cached. Dropping a gateway's whole cache at each node's restart would slow every panel.
The ages are by monotonic clocks, so a gateway whose machine is suspended through the whole restore is not covered.

**Cost.** A result that was last refreshed before a node's restart is evaluated whole, once, if that node answers.

## The first fix left out the time in transit

The test failed once in about 200 runs on starved cores. An age is taken when a request is sent, and was compared with the uptime when it arrived. A request that was on its way for longer than
the nodes had been away passed. Entries that gateways pass each other had the same flaw: each hop made them younger by its duration.

**Fix.** No age is ever too low. A reply that relies on a position carries the uptime, and the gateway compares that with the age at receipt. If it is too short, the cached steps are dropped, a
window is read again, and news counts as a gap. A fetched entry's age counts from the request. A copy that is pushed home counts from a reading of the home's clock, which costs one small call a minute for each pair of gateways.

**Test.** The test now holds each read until the node's own check must pass it, for an entry, a window and a shared round. `TestNewsFromNodesThatStartedWhileItWasAskedForHasAGap` and `TestAnEntryGetsNoYoungerOnItsWay` have the rest.

**Not chosen.** An incarnation in the request needs no clock, but a gateway's first read from each replica would be evaluated whole, hedges included.

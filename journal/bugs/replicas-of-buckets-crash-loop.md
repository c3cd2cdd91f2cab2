# One write with many replicas and buckets killed a shard's nodes at every start

**Found by** the model that tested limits.

**How it showed.** 4,000 samples that differed in `le` and `__replica__` took each node past four times its memory, and again whenever it replayed its log.

**Cause.** Choosing takes a buffer for each bucket and each replica of a family, and nothing bounded either.

**Fix.** A family has at most 512 buckets and 32 replicas. Beyond either, an entry leaves the choice to reads, and those choose each bucket alone. Nothing is refused, so a log that has such an entry replays.

**What that gives up.** Past the limits, a torn scrape is no longer taken whole from another replica. They are counted over the range that is chosen, so a histogram that crosses one may show a torn scrape on one path and not on another.
A sparse chooser would be exact, but still takes the square of the buckets if each has its own timestamps.

**Left.** Reading one series still takes about the square of its replicas, outside the shard's lock. The test writes and reads 6,000 in half a second.

**Test.** `TestAHugeFamilyCostsInProportionToItsSamples`.

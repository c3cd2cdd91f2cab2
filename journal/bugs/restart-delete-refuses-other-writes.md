# After a restart of the nodes, a deletion got 503 for waiting writes of other series

**Found by** the third model that kept the record of requests, whose recorder met it over 40 times.

**Cause.** A primary lets a write past the deletions that select none of its series, but needs all of them since the gateway's fence. It forgets them at a restart, and beyond 8 KiB.
So a deletion that was far older than the write barred it, if a new one came too.

**Fix.** The reply names the first fence from which the primary can judge, and its age. The gateway may pass that like any deletion that came before the request, and sends the entry again.

**Test.** `TestAWaitingWritePassesTheDeletionsThatItsShardHasForgotten`, which fails without that.

**What lost.** Keeping the selectors in checkpoints, where deleted labels would stay for good.

**Cost.** One more round trip for such a write.

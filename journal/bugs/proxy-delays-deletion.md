# A deletion that waited in a proxy deletes corrected samples

**Found by** a model that tested the leads. It took 300 acknowledged samples, 12 s after its command had been interrupted.

**Cause.** The request did not say how old it was.

**Fix.** `delete_series` takes `sent`, and refuses one that is over 3 s old. The refusal has the gateway's time, so `tidemark delete` first sends a date that cannot pass, and then that time. The operator's clock has no part in it, and an older gateway ignores the parameter.

A ticket of one process was rejected, since a load balancer may send each try to another gateway. A date from a gateway whose clock is ahead lasts that much longer at the others. A client that gives no `sent` is dated on arrival, as before.

**Tests.** `TestADeletionThatHasWaitedInAProxySparesLaterSamples`. `TestKnownAnUndatedDeletionThatHasWaitedInAProxyIsApplied` shows that one with no `sent` is still applied.

## With no `sent`

**Mended where the proxy passes on the hang-up.** A deletion now [waits for 2.1 s](abandoned-write-undoes-quick-delete.md) before it begins, so a hang-up that was held back with the request arrives in time.
Before, the two raced. `TestAnUndatedDeletionThatIsFollowedByItsHangUpReachesNoNode`.

**Open, and why no fix is possible, where the proxy keeps the connection.** Take two histories. In one, a write is acknowledged and a client then sends the deletion, which must remove that write.
In the other, the deletion was sent first, was given up, and is passed on after the write, which it must spare. The gateway gets the same bytes at the same times in both.
Only a further round trip with the client could tell them apart, such as a redirect to a dated URL. Prometheus' API has none, and `curl -X POST` would take the redirect for success and delete nothing.
The same holds for a write that waits in such a proxy until after a deletion.

# A deletion that waited in a proxy deletes corrected samples

**Found by** a model that tested the leads. It took 300 acknowledged samples, 12 s after its command had been interrupted.

**Cause.** The request did not say how old it was.

**Fix.** `delete_series` takes `sent`, and refuses one that is over 3 s old. The refusal has the gateway's time, so `tidemark delete` first sends a date that cannot pass, and then that time. The operator's clock has no part in it, and an older gateway ignores the parameter.

A ticket of one process was rejected, since a load balancer may send each try to another gateway. A date from a gateway whose clock is ahead lasts that much longer at the others. A client that gives no `sent` is dated on arrival, as before.

**Tests.** `TestADeletionThatHasWaitedInAProxySparesLaterSamples`. `TestKnownAnUndatedDeletionThatHasWaitedInAProxyIsApplied` shows that one with no `sent` is still applied.

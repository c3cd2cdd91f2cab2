# A write's 15 s began after its other waits

A model that tested the cluster saw two writes take over 19 s at a gateway that had just restarted. That run was not repeated. The cause below was found by reading, and shown on a simulated clock.

**Cause.** The timeout began with the request's memory. Before that a write could wait for the default tenant's name, 10 s for the map, and twice 8 s for the quotas.

**Fix.** The time counts from the headers. The waits for the map and the quotas end with it, and the rest of the write gets what is left.

**Test.** `TestTheWaitsBeforeAWriteBeginsCountAgainstItsTimeout`

**Cost.** A timer and a few small allocations for each write request.

## The wait for room in a quota

A model that tested the fixes read that this had 5 s of its own. A count could add 3 s more. Both now end at the write's deadline, and the count goes on for the others that wait for it.
See `TestTheWaitForRoomInAQuotaIsPartOfTheTimeout` and `TestAClaimDoesNotWaitForACountPastItsDeadline`.

# A node behind a round trip of 4 to 5 s stayed in its views, and every write got 503

**Found by** the model that kept the record of requests, with a delay that grew by 0.2 s a second. 56 of 56 writes failed.

**Cause.** Each direction was judged alone, and against the last frame that had seemed prompt, which could itself be 1.25 s late. A write is refused after 4 s.

**Fix.** The round trip counts too, by the age of the echo in whole frames: 3 s for 3 s, or 1.25 s for 20 s, while another member's link is clear. Backups allow 2 s more, so that the primary goes first. No write waits for such a learner.
In the script no write fails, whether the delay is in both directions or in one.

**Tests.** `TestANodeWhoseRoundTripsAreLongIsLeftOut`, `TestANodeThatJoinsBehindASlowLinkHoldsUpNoWrite` and `TestRandomFaultsWithLongLinks` in internal/write/sim.

**Cost.** Shards have two copies in sync for as long as the link is slow. A round trip under 1.25 s still slows writes by that much.

# A query sent just after two nodes die is refused after 13 s, not 10

**Found by** the model that checked the record of clients' requests last.

**How it shows.** The 503 came after 12.9 and 13.3 s, and after up to 14 s under load. A query sent 5 s after the kill got it after 10.4 s. No answer is wrong.

**Cause.** Read, not traced: the gateway's 10 s begin when no replica is left to ask, and the survivor holds the read for about 3 s while it waits for a peer to confirm it. 0.2.0 answered from its lease meanwhile.

**Not fixed, and not tried.** It came after the code was frozen for the last check.

**Test.** `TestKnownPatienceBeginsOnlyOnceASurvivorHasGivenUp`, on a simulated clock and with mock nodes.

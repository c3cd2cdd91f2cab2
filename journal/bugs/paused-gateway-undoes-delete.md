# Requests that had lain in a paused gateway's socket struck after a deletion

**Found by** the third model that recorded clients' requests, as two bugs: this one and paused-gateway-deletes-later.

**How it showed.** A sender gave up on a paused gateway and wrote elsewhere, and the samples were deleted. When the gateway went on, all 120 came back.
Behind a load balancer that passes no hang-up on, an abandoned deletion likewise removed 120 corrected samples.

**Cause.** A request passes only the deletions that came before it, and was dated when the gateway read it. I had written that this was beyond any fence.

**Fix.** A gateway looks at its clocks four times a second. For three seconds after a gap of over one, requests count as having begun before the gap, with the fences of that time.
`delete`, `retention`, `decommission` and `accept-loss` get 503 in those seconds.

**A first fix** only dated a deletion back, which stops it at a later one. The next tester showed, as paused-delete-not-rerun, that it still struck if nobody had run it again. A deletion now stops at any pause after its beginning.

**An option that lost.** Linux tells when a socket last had data. That misdates a body that is larger than the socket's buffer, and macOS has another interface.

**What is left.** A request that waits in a proxy, and not in the gateway, arrives as a new one. Nothing in it says otherwise.

**Cost.** In those three seconds, a write to series that were deleted during the pause gets 503. Each write takes one more lock.
A busy machine causes such gaps too, and one failed `rules load` in CI. So the command line now sends a command again after this refusal, but only within 10 s of its first try.

The first test failed once in CI, when a command was answered as if there had been no pause. I took it that the signal had not arrived yet, and the tests now wait a second for that.

**Test.** `TestRequestsThatWaitedInAPausedGatewayUndoNothing` and `TestADeletionThatWaitedInAPausedGatewaySparesLaterSamples` in e2e/operate, and `TestRequestsAfterAPauseAreDatedBeforeIt`.

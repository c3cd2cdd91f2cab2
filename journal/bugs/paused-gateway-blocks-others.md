# A paused gateway blocked the other gateways' large reads

**Found by** the model that tested under stress.

**How it showed.** One gateway was stopped with SIGSTOP while it loaded wide panels. Every wide panel at the other gateway then timed out, for as long as the pause lasted.

**Cause.** A node keeps a large reply until it is pulled, and such replies share a fixed room. The paused process' kernel kept the connection alive, so its calls never ended.

**Fix.** A server pings a silent caller that has reads under way, and closes the connection after ten silent checks, which is 5 s. That cancels all its calls, running ones too.

**Test.** `TestAPausedCallersReadsEnd` and `TestALiveCallerMayLeaveAnOfferWaiting`, in internal/rpc.

**Attempts and guesses.** A deadline on each offer was considered and left: a live gateway with a full link rightly leaves offers waiting for a long time. The query's own deadline would have freed the room only after two minutes.

**Cost.** A new kind of frame, and a ticker for each connection of the read lane. Others' large reads can still wait up to 5 s. A gateway that wakes after a longer pause asks for its reads again.

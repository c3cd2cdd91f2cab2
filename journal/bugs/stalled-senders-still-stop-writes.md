# Stalled request bodies still stopped a gateway's writes

**Found by** a model that tested the fix of [stalled-senders-stop-writes](stalled-senders-stop-writes.md).

**How it showed.** One sender stalled 9 MiB into its body, and five more after 1,000 bytes. Another write got 503 for 59 s. And of 100 senders that took 2 s over their bodies, 57 got 503.

**Cause.** A request took its share first and stepped aside when its body was slow. If there was no room aside it kept the share, or was refused. Each stalled body also held its share for 250 ms, so enough of them held up the queue in any case.

**Fix.** A request takes its share only once its body is whole. Until then it holds room for what has come. When that room is full, bodies wait unread, newest first, and those that have stalled or only trickle get 503. A body over the limits, of which a gateway stores one at a time, gives way in the same manner. With up to 660 stalled senders on a gateway of 256 MiB, other writes took at most 1 s, and 100 of 100 slow senders were served.

**Test.** `TestNoNumberOfStalledBodiesHoldsUpAWrite`, `TestSlowSendersAreAllServed` and `TestAStalledBodyOverTheLimitHoldsUpNoOther` in internal/write/remotewrite, and `TestAStalledBodyIsCutOffForAnother` in internal/api.

**Attempts and guesses.** Oldest first would make a new write wait a second for each roomful of stalled bodies. Refusing those that cannot step aside would have left the queue for shares as it was.

**Cost.** Bodies that are arriving may hold 5/64 of the gateway and one body more, apart from what requests hold while they wait to grow. The first 16 KiB of each are not counted. A large sender on a link that brings under 3% of its body a second gets 503 while others need the room.

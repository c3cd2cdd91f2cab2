# An oversized write that took over a minute got 503 at every try

**Found by** the model that compared the documents with the promises: a request that can never succeed must not get 503.

**How it showed.** With nodes that take 3 s for each call, a body of 72 MB got 503 after a minute. Each try starts from the first piece, so none gets further.

**Cause.** Two clocks ran against the whole write. The pieces had a minute together. And the server's minute for reading a request went on while the gateway stored pieces and read nothing.

**Fix.** Neither applies. Each read of the body has a minute of its own, and the work ends when the sender hangs up. A server notices that only once it has read all of the body, so a 2.0 body, whose refs can stand for
any amount of work, is read to its end before the first piece. The work for what has arrived of a 1.0 body is bounded by its size.

**Tests.** `TestAnOversizedWriteMayTakeAsLongAsItsSenderWaits`, which got 503 before, and `TestAnOversizedWriteEndsWhenItsSenderGoes`. Both run the real HTTP server on a fake clock.
On real processes, a body of 45 MB that was sent over 75 s was cut off after 61 s with 2,363 of its 3,000 series stored. Now all are, with 400.

**Options that lost.** 400 after the minute would drop valid samples. A repeat could skip the pieces that an earlier try stored, which would also help a sender whose own timeout is too short. But a deletion through another gateway
between the tries would then leave out samples that the reply calls stored.

**Cost.** A gateway stores one such write at a time, so others that are over the limits get 503 for as long as it lasts, and not for a minute at most. A sender that always gives up first still repeats its write, as it would any other.

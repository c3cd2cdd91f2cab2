# A slow but steady reader held up other large answers for four minutes

**Found by** the model that fixed the stalled readers, by reading.

**How it showed.** In a test, a client that took a part each second kept the room for large answers, and the next answer waited for all of its time.

**Cause.** Only a client that took 2 s over one part was cut off.

**Fix.** When another answer waits, a slow client's steps aside into a second room of the same size. If that is full, the client is cut off once the other has waited for 10 s.

**Test.** `TestASlowButSteadyClientHoldsUpNobodyForLong`.

**Attempts and guesses.** A least rate was put aside: at any rate that a real link has, a large gateway's room still takes minutes. A first fix had no second room, and cost one slow client its answer for one other graph.

**Cost.** Unsent answers can take another sixteenth of a gateway. Beyond that, a client on a slow link can lose a large answer.

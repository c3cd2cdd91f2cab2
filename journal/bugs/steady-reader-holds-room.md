# A slow but steady reader held up other large answers for four minutes

**Found by** the model that fixed the stalled readers, by reading.

**How it showed.** In a test, a client that took a part each second kept the room for large answers, and the next answer waited for all of its time.

**Cause.** Only a client that took 2 s over one part was cut off.

**Fix.** Once another answer has waited for 10 s, so is one whose parts have taken 10 s in all.

**Test.** `TestASlowButSteadyClientIsCutOffOnlyForAnAnswerThatWaits`.

**Attempts and guesses.** A least rate was put aside: at any rate that a real link has, a large gateway's room still takes minutes.

**Cost.** A client on a slow link can lose a large answer while others wait for its room.

# A window with a fraction of a millisecond gave another rate

**Found by** the model that tested answers.

**How it showed.** `rate(x[60.0005])` gave 10 where Prometheus gives 9.9999167. `lookback_delta=0.0005` meant five minutes.

**Cause.** A leaf's text and reach are in whole milliseconds. Prometheus selects by whole milliseconds too, but divides by the exact length.

**Fix.** Such a window or subquery stays out of leaves, and Prometheus' engine evaluates it on the gateway. A lookback under a millisecond gets 400, as a step does.

**Test.** `TestDurationsWithFractionsOfAMillisecond` and `TestALookbackUnderAMillisecondIsRefused`.

**Attempts and guesses.** Writing the fraction into the leaf would have needed every kernel to keep two lengths, for queries that nobody sends.

**Cost.** Such a query moves raw samples to the gateway.

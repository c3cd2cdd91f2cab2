# One slow disk kept every widening from ending

**Found by** a model that tested widening.

**How it showed.** With 300 ms for each fsync on one node, a move of 100 series had not ended after 100 s.

**Cause.** A catch-up of over 500 ms was always repeated, and that time includes commits.

**Fix.** A catch-up gains only if it beats the quickest so far by a tenth. After 20 slow ones that gain nothing, the switch is tried, and the timeout of the freeze cancels it if need be. The case ends after 28 s.

**What lost.** A first draft compared each catch-up with the one before, and forgot the count after a quick one. Times that alternate would have kept it going for ever.

**Cost.** On such a cluster, writes of the metric can wait for the whole 3 s of the freeze.

**Test.** `TestCatchUpsEndWhateverTheyTake`.

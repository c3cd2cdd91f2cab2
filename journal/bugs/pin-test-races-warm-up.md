# A test of old pins asked before the summary was warm

**Found by** CI: `TestAnEarlierReleasesPinAndForbidOfASumOfCountersHold` took the exact path once. With six copies on two cores it failed 20 of 900 runs.

**Cause.** The test published a pin and asked at once. The trace said that the summary did not cover the range yet, so the product was right.

**Fix.** The test waits until no node is warming, and then asserts what it did before.

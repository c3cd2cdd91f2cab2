# A test of holdings depended on the machine's speed

**Found by** CI: `TestHoldingsAreChangesOnly` failed once under the race detector, on a loaded machine.

**Cause.** A holding is reported again when its measured upkeep changes by a millisecond a minute. It had taken 1.28 ms.

**Fix.** The test holds that figure still. Its assertions are the same.

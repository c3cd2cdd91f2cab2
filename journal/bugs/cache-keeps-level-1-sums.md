# The result cache kept level 1's wrong sums after an upgrade was finalized

**Open.** **Found by** the model that tested the upgrade.

**How it showed.** A sum of 2^127, 2^64, 5, 7 and the first two's negatives was 0 at feature level 1. After `upgrade finalize`, the gateway that had cached it still gave 0 for 39 of 121 steps, and another gave 12.

**Cause.** [The fix for such sums](sum-of-extremes-varies.md) acts from level 2 on. A cached result does not know its level.

**Failed attempt.** Hashing the level into the key's `Route`, in `run.key`. The finder's case then passed on real processes, in one run, but the test below still got 0. That was not traced, and the change was not kept.
The likely cause is that [a summary of level 1 answers on](finalize-cools-sums.md) for a while, and its steps would be cached under the new key. So the fix to try is that key, with nothing cached from such a summary.

**Test.** `TestKnownAWrongSumOutlastsItsFeatureLevel`.

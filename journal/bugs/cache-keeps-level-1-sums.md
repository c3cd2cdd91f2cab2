# The result cache kept level 1's wrong sums after an upgrade was finalized

**Found by** the model that tested the upgrade.

**How it showed.** A sum of 2^127, 2^64, 5, 7 and the first two's negatives was 0 at feature level 1. After `upgrade finalize`, the gateway that had cached it still gave 0 for 39 of 121 steps, and another gave 12.

**Cause.** [The fix for such sums](sum-of-extremes-varies.md) acts from level 2 on. A cached result does not know its level.

**Failed attempt.** Hashing the level into the key's `Route`, in `run.key`. The finder's case then passed on real processes, in one run, but the test below still got 0. [A summary of level 1 answers on](finalize-cools-sums.md) for a while, and its steps were cached under the new key.

**Fix.** No cached step of level 1 outlasts the summary that gave it. The key of a sum has the level. A node says when a former summary has answered, and the entry gets a note for that. As with any note, an entry is dropped once a refresh lacks it.
Caching nothing from such a summary would have been simpler, but every sum's panel would have read its whole range at each refresh, just while the successors warm.

**Cost.** Each cached sum is computed twice more after `upgrade finalize`.

**Test.** `TestNoSumOfLevel1StaysCachedOnceItsSummaryIsReplaced`.

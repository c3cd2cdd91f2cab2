# An instant quantile that 0.1.0 had pinned could not be unpinned

**Found by** the model that tested the operator's tools. `unpin` said that nothing matched, while `plan` listed the very text.

**Cause.** 0.1.0 allowed a sketch in that leaf, and no later query has the same key.

**Fix.** A pin with no owner is matched with a sketch or without, in any mode. The expression that `plan` shows always matches, which also frees a pin that 0.2.0 put on a finer summary.

**Wrong guess.** At first a query adopted such pins only if it had none of its own. The script pins again before it unpins, as the upgrade notes ask, and still failed.

**Test.** `TestThePinsAndForbidsOfEarlierReleasesCanBeUndone`.

**Cost.** None.

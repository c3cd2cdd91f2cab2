# A slow regular expression stopped all writes

**Found by** the model that tested under stress.

**How it showed.** `([a-z]*x?){1000}[0-9]+` over 40,000 long values ignored its timeout of 1 s. No write succeeded for 26 s, and every shard failed over several times.

**Cause.** Matchers ran over all of a label's values under the shard's read lock, with no look at a context. The same held for look-ups, limbo and the filters of summaries.

**Fix.** `Shard.divide` prices each matcher against the bytes of the values that it would meet. Only the quick ones run under the lock, and at most 16. The rest sieve the selected series outside it. A selection that finds nothing for a millisecond returns to its caller, which takes turns and stops with its query or summary. A slow matcher is never a filter on a wider summary, and counts as demand only once its query has been answered.

**Test.** `TestASlowMatcherLetsWritesInAndCanBeStopped` and `TestMatchersOutsideTheLockSelectTheSame` in internal/store, and `TestASlowMatcherStopsOnTheNodes` in the engine.

**Attempts and guesses.** Copying the values, judging them outside the lock and selecting again was designed first. It takes a pass for each matcher, and need not end under churn. Waiting for a turn inside `Next` could deadlock, since a scan's helpers hold cores while they wait for its cursor. After the first fix, three timed-out queries still put the leaf in the plan. Writes went on, but its warm-up kept an ordinary summary cold for the 80 s that were watched. One match of one value still cannot be interrupted. A summary with a slow matcher still tries it on new series under its feed's lock, which delays other summaries of that metric but no write.

**Cost.** Each selection with a regular expression takes the lock once more. One that is sieved builds all the labels of each candidate. For `api-.*` that begins at about 700 KB of distinct values on a shard.

# An exact answer kept its error bound

**Found by** the model that tested answers.

**How it showed.** A panel that had once shown a sketched step said "approximate" for as long as it stayed open.

**Cause.** A refresh took the greater of the cached bound and its own.

**Fix.** A bound is treated as a warning is: a refresh evaluates at least two steps, and if those have none, the whole range. Remembering when the last sketched step was would need that from every node.

**Cost.** While a sketched peak is in view and the newest steps are exact, the panel is not cached.

**Test.** `TestABoundIsKeptOnlyWhileAFreshStepHasOne`.

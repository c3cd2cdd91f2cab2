# `plan pin` refused a sum whose huge values cancel

**Found by** a model that tested the fixes, as a lead.

**How it showed.** The query had no leaves to steer, for which every steering command says that no part of it can have a summary.

**Cause.** Such a sum is made from its terms, in the split `Termwise`. That came last among the modes, after the one at which the commands' loop ended.

**Fix.** The loop reaches it where the query uses it. It is not listed among the other splits of an ordinary sum, or `unpin sum(m)` would take an earlier release's pin of `m`.

**Test.** `TestASumWhoseHugeValuesCancelCanBePinned`, which got no shape before. It was not repeated on real processes.

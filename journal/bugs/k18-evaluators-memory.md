# What a gateway's evaluators allocate was not added up across queries

**Found by** the model that listed the known bugs from the journal.

**How it showed.** By reading: each query was bounded, but many could each take an eighth of the gateway that no account showed.

**Cause.** Only the leaves' results were charged. Subqueries, functions of raw samples and repeated uses of one leaf make points that no leaf has.

**Fix.** Those are estimated and charged before the evaluation. The charge is at most half of what the query has left, so it can make the query take turns and never refuses it.

**Test.** `TestTheEnginesOwnPointsAreCharged`.

**Attempts and guesses.** The rest of K18 was not measured again: the peak of 1.35 times `--memory` in floods, and the slow rise in soaks.

**Cost.** Some large queries take turns sooner.

# A tenant's frequent deletions fail its slower ones

**Found by** [the model that checked tenants](../tenants-checked.md).

**How it shows.** Beside ten deletions a second, none of the same tenant's 30 succeeded while a node was paused for 600 ms. Each got 503, and nothing was lost.

**Cause.** A deletion gives way to any later one of its tenant, since its client may have given it up and gone on.

**Fix.** It passes a later one whose selectors can share no series with its own, because one asks for a label's value that the other rejects. A repeat has the same selectors, so it still bars the deletion that was given up. Other tenants' deletions were passed for the same reason.

**What stays, by design.** Deletions that may share a series still give way, as the manual says: the later one may be the client's second try. So do those whose selectors, with the ones since, take over 8 KiB.

**Test.** `TestADeletionPassesALaterOneOfOtherSeries`.

# A tenant's frequent deletions fail its slower ones (open)

**Found by** [the model that checked tenants](../tenants-checked.md).

**How it shows.** Beside ten deletions a second, none of the same tenant's 30 succeeded while a node was paused for 600 ms. Each got 503, and nothing was lost.

**Cause.** A deletion gives way to any later one of its tenant, since its client may have given it up and gone on.

**Not tried.** It could pass those that share no series with it. That needs a proof that a deletion which was given up still spares later writes.

**Test.** `TestKnownATenantsLaterDeletionBarsItsSlowerOne`.

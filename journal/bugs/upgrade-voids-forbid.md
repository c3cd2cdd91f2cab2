# An upgrade voided a forbid on a selector with no fixed name

**Found by** a model that tested the operator's tools. After the upgrade from 0.3.0, a forbidden summary was made while `plan` still listed it as forbidden.

**Cause.** Such a selector now has the default tenant's boundary as a further matcher. The stored forbid lacks it, so the leaves differed.

**Fix.** A forbid is also compared with the leaf as it was before tenants, in `allow` too. Other tenants' leaves keep their boundaries, so it does not reach them. The stored plan stays as it is, since members compare its hash.

**Test.** `TestAForbidFromBeforeTenantsHoldsForTheDefaultTenant` in internal/plan.

# A backup whose tenant changed while it ran was called whole

**Found by** the model that tested the operator's tools.

**How it showed.** The default tenant was renamed during its backup, which had 1,100 of 4,000 samples. A token gained a second tenant during another, which then held that tenant's samples. Both exited with 0.

**Cause.** Each request found its tenants afresh. A restore's and an import's did too.

**Fix.** Every request after the first has a hash of the tenants that the first was for. A gateway answers 403 if it finds others, on any route. So no wrong page is kept for a resume, and no write goes astray.

**Not chosen.** A check at the end. It would leave bad parts behind, and come too late for a write.

**Cost.** One look through each request's URL. A gateway of 0.4.0 ignores the parameter.

**Test.** `TestACommandStopsWhenItsTenantChanges`.

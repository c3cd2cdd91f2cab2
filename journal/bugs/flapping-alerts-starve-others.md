# One tenant's flapping starves another's alerts

**Found by** the model that tested tenants. A Watchdog lapsed.

**Cause.** News always went before repeats.

**Fix.** Tenants take turns, and so do a rule's news and repeats.

**Tests.** `TestFlappingAlertsHoldUpNoOtherTenant`.

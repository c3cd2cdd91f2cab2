# Series collided in a read of several tenants

Found by a model that tested the system as its users would. Two that differed in `original___tenant_id__` made the query fail.

**Cause.** A stored `__tenant_id__` overwrote that label.

**Fix.** Each such label gets one more `original_`. Alerts on their way to an Alertmanager had the same mistake.

**Tests.** `TestLabelsThatMakeWayForTheTenantsStayDistinct`, `TestAlertsThatDifferInADisplacedLabelStayDistinct`

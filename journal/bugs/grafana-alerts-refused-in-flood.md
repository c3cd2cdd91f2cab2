# Grafana's alerts were refused during their tenant's flood

**Found by** the model that tested tenants. No release had it.

**How it showed.** During a flood of ad-hoc queries, 30 of 120 queries with `FromAlert: true` got 503, once another tenant had asked the gateway anything.

**Cause.** Alerts beyond the [tenant's credit](any-tenant-claims-rule-priority.md) were fresh queries in all respects. The wrong guess was that a real rule soon becomes established. Nothing does during a flood.

**Fix.** Such a query runs as a fresh one, so it still gains no weight over other tenants. But it is refused or given up only as a rule would be, until its tenant has 15 s of such work open, or the gateway as many such queries as it allows fresh ones.

**Rejected.** With no bound of their own, a flood with the header would never be refused, since it adds nothing to the rules' backlog.

**Cost.** A flood with the header keeps up to 15 s of work open. Alerts beyond the credit wait among their tenant's fresh queries.

**Test.** `TestAlertsBeyondATenantsCreditAreRefusedOnlyForTheirOwnKind`

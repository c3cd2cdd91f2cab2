# One tenant crowded out the others' metadata and exemplars

It was among the README's known issues. Once a shard's room was full, no other tenant could describe a metric, and a busy tenant's exemplars evicted a quiet one's.

**Cause.** Descriptions were first come, first served, and exemplars went by age alone.

**Fix.** The tenant with the most bytes on the shard gives up its oldest. That changes an entry's result, so the primary asks for it in a section, from feature level 2.

**Tests.** `TestTheTenantWithTheMostDescriptionsMakesRoom`, `TestTheTenantWithTheMostLosesItsExemplars`, `TestRoomIsSharedByTenantOnlyOnceTheUpgradeIsFinal`

**Cost.** Not measured. Each evicted exemplar takes a pass over the shard's tenants, and an entry whose descriptions do not fit takes one over its families.

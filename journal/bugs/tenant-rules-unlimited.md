# Nothing limited a tenant's rules

It was among the README's known issues. A namespace had a limit, but a tenant could have any number of namespaces, and every gateway holds all rules.

**Fix.** An edit that adds rules or text gets 400 if its tenant would then be over [a limit](../../docs/rules.md#limits) that follows `--memory`. Edits in progress on the same gateway count. Those on other gateways do not, so a tenant that edits through several at the same moment can pass the limit once, by those edits. Stored rules always run, and can be edited down.

**Rejected.** A quota that is off by default protects nobody. One edit at a time for each tenant would time out a parallel load, since each entry is followed by a pause of 100 ms.

**Tests.** `TestATenantsRulesAreLimitedAcrossItsNamespaces`, `TestRulesFromBeforeTheLimitCanStillBeEdited`

**Cost.** A backup with more rules than the limit needs a gateway with more `--memory` for a tenant's own restore. An operator's [is exempt](rule-limit-stops-restore.md).

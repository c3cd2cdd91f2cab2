# Any tenant got the priority of rules with a header

It was among the README's known issues. With `FromAlert: true`, any number of one tenant's new queries had eight times the weight of the other tenants' first loads.

**Cause.** The header alone chose the class.

**Fix.** On a gateway where two tenants have asked within five minutes, the header makes a rule of a text that is not established only while the tenant has under 250 ms of such work open. The rest is fresh. An established text has the weight of a rule with or without the header.

**Rejected.** Ignoring the header for a bound token would take the priority from every team's real Grafana alerts. Comparing with the others' open work admits a whole flood in a moment when they have none.

**Test.** `TestATenantCannotPutAFloodAheadOfOthersByCallingItRules`

**Cost.** A hash and an atomic load for each query, and two atomic stores if the last was another tenant's. Beyond the credit, a tenant's new Grafana rules are fresh until they are established. That first [had them refused in a flood](grafana-alerts-refused-in-flood.md).

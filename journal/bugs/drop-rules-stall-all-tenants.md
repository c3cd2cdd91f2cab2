# One team's drop rules stopped every tenant at a gateway's start

**Found by** a model that tested the walls between tenants.

**How it showed.** With 40 rules of 490 times `\S`, another tenant was served 47 to 68 s after a start.

**Cause.** All tenants' rules and blocked queries were compiled under the lock that every request takes after a change of settings.

**Fix.** Under that lock only the JSON is read. A tenant's lists are parsed when it first needs them, and wide classes [no longer take milliseconds](../patterns-as-work.md). The case is served after 0.2 s, with all 40 rules in force.

**Test.** `TestATenantsListsAreParsedOnlyForThatTenant`.

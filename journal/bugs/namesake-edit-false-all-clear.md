# Removing a namesake resolves the other's alert

**Found by** the model that tested rules. It paged again after its `for`.

**Cause.** Namesakes were known only by position.

**Fix.** The state holds hashes of each rule's query and annotations. An edit matches namesakes by those first.

**Tests.** `TestAnEditOfItsNamesakesLeavesAnAlertAlone`.

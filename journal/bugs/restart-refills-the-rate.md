# Each restart of a gateway gave a tenant ten more seconds of its rate

**Found by** a model that tested the walls between tenants.

**How it showed.** With two restarts in 40 s, a tenant stored 1.39 times what its rate and savings allow.

**Cause.** A new bucket is full, and a gateway hears only what the others take from then on.

**Fix.** Before its first write under a rate, a gateway asks the others what each tenant has saved up, and takes the least. It takes over no debt, so a peer's mistake cannot stop a tenant that keeps to its rate.
Starting empty was not built: senders must catch up after a restart.

**What stays.** With no other gateway that answers, or before the upgrade is finalized, the bucket starts full. Saving it would cost a write to the disk for a harmless burst.

**Cost.** A new method. A silent peer delays the first such writes by a second.

**Test.** `TestAGatewayThatStartsTakesOverSavingsButNoDebt`.

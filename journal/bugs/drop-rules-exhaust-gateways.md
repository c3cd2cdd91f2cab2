# One team's drop rules took every gateway to twice its memory

**Found by** a model that tested the walls between tenants.

**How it showed.** 200 rules of 120 bytes, each with a counted repetition, took a gateway of 512 MiB that the team never used to 943.

**Cause.** Each rule could compile to 4 MB, and every gateway kept them all.

**Fix.** A costly rule is compiled when a write needs it. A tenant's programs stay up to the limit of one request, and the others only until the next collection. To refuse the excess was the other choice, but stored rules and backups must hold, so that needed this too. The case's gateway peaks at 96 MiB.

**Test.** `TestATenantsRulesAllHoldAndKeepFewPrograms`.

# `delete` destroyed series that its preview left out

Found by a model that tested the tools. It named 1 series and deleted 51.

**Cause.** The preview applied the tenant's retention, and the deletion did not.

**Fix.** The preview [asks for hidden samples too](tenant-retention-blinds-restore.md). Sparing them lost on reasoning: a longer retention would bring deleted series back.

**Tests.** `TestCommandsSeeWhatATenantsRetentionHides`

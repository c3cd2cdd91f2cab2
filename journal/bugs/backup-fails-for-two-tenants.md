# `backup` never finished with a token of two tenants

Found by a model that tested the tools. It saved 0 of 200 samples.

**Cause.** The export and the list of rules took one tenant or all.

**Fix.** A backup of several tenants has their stored names, like one of all. A restore for several loads them in turn, and reads the backup again for each.

**Tests.** `TestATokenOfTwoTenantsBacksUpAndRestoresBoth`

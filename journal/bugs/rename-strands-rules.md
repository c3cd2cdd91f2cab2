# Rules that are loaded during a renaming of the default tenant are stranded

**Found by** the model that tested the core.

**How it showed.** `rules load --tenant main`, 1.5 s into a renaming to `main`, succeeded. The tenant then had no rules. The group ran on under a name that nobody could give, and its alert could not be stopped.

**Cause.** The controller searches the shards for the name, and then waits out a lease. Primaries barred only new series meanwhile.

**Fix.** A primary also refuses to give rules to a reserved name, and checks again when the entry commits. A gateway holds such an edit until the name is settled. After 8 s it answers 503 itself, so that other puts do not wait.

**Test.** `TestNothingIsStoredUnderAReservedTenantsName` in internal/write/host, and `TestAnEditWaitsForARenamingOfTheDefaultTenant` in internal/rules/ruleapi.

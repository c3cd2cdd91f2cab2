# A token that could write to another tenant could not restore its own backup

**Found by** the model that tested tenants. 0.4.0 has it too.

**How it showed.** With `admin T shop` and `write T pay`, `backup` worked, but `restore` got 403 unless it had `--tenant`.

**Cause.** With no header, the load's first request was for the tenants that the token is admin of, but its writes were for all that the token may write to.

**Fix.** A write of history is admitted as an admin route is, so both are for the same tenants. That replaces the [separate check](history-passes-the-quota.md) in the handler.

**Test.** `TestATokenThatMayWriteToAnotherTenantRestoresItsOwn`

# A token of two tenants listed neither's queries

Found by a model that tested tenants. It could not stop them either.

**Cause.** Whole scopes were compared.

**Fix.** A request sees each query whose tenants are all among its own.

**Tests.** `TestSeveralTenantsSeeTheQueriesOfEach`

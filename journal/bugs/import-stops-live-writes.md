# An import had its tenant's live writes refused

**Found by** a model that tested the operator's tools.

**How it showed.** A tenant used a fiftieth of its `--samples-per-second`. During an import its live writes got 503 for 88 of 95 s.

**Cause.** Loads and senders shared one debt, and each write of a load had 17 seconds' worth of samples.

**Fix.** Loads are not charged, as a restore for all tenants never was. The gateway paces them by what they cost live writes and panels. They still wait while the tenant's senders are in debt.

**Not chosen.** Letting a load spend what the senders leave. A tenant that uses half of its rate would then need 13 months to import 13 months.

**Cost.** A team's admin token can pass the rate by loading, as it [could pass the quota of series](history-passes-the-quota.md). `tidemark tenants` no longer counts loaded samples in a tenant's rate.

**Test.** `TestALoadLeavesItsTenantsRateToTheSenders`.

# One team could fill the room for imports' ledgers

**Found by** a model that tested the walls between tenants.

**How it showed.** After 23 ledgers of 3 MB from one team, another's of 6 bytes got 422, so its imports could not resume.

**Cause.** One bound held for all tenants, and only age removed a ledger.

**Fix.** A ledger's register names its tenant. When the room is full, the oldest ledger of the tenant that takes the most gives way. Each counts as at least 1 KiB. One that 0.6.0 began stays under its old name.

**Cost.** The import whose ledger gave way sends everything again if it is interrupted before its next save.

**Test.** `TestTheTenantWithTheMostLedgersGivesWay`.

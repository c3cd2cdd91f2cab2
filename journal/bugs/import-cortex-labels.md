# An import made series labels of Cortex's and Mimir's bookkeeping

**Found by** a model that tested the operator's tools on 0.2.0.

**How it showed.** `sum(up)` of ten targets was 20 after importing blocks with `__org_id__` or `__out_of_order__`. The blocks were made with promtool; no real Cortex or Mimir was run.

**Cause.** Three such labels were dropped, and these two were not. The tester also read that a block marked for deletion was imported beside its replacement.

**Fix.** Both are dropped, and the second marks a block of late samples. Several tenants in one command are refused unless `--label` names the tenant's label. A marked block is passed over if unmarked raw ones
have all its sources. Otherwise it is imported, since a copy of a bucket may lack the replacement.

**Cost.** A repeated import of blocks that 0.2.0 imported needs `--label __org_id__=...`; the guard says so.

**Tests.** `TestImportDropsTheLabelsThatCortexAndMimirDoNotShow`, `TestImportPassesOverABlockThatACompactorHasReplaced`.

# An import brought back what a rewrite of a Thanos block had deleted

**Found by** a model that tested users' reports.

**How it showed.** The marked original was still in the bucket. A deleted series came back, a relabelled one counted twice, and no block was named.

**Cause.** A rewrite gives the new block itself as its only source, and lists the former ones under `thanos.rewrites`, which nothing read.

**Fix.** Those count as replaced. They do so even if the rewrite is marked too, since a compactor's block of it lists only the rewrite. A marked block that nothing replaces is imported, as before, and now named.

**Not changed.** An original that nobody has marked is imported beside its rewrite, as Thanos' queries show both.

**Tests.** `TestARewriteReplacesItsMarkedSources`, `TestImportPassesOverABlockThatACompactorHasReplaced`.

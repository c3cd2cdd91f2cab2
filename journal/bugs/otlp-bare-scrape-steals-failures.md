# A dead OTLP target stayed up after a scrape with no `target_info`

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** Dead for six scrapes, it had an `up` of 0 and one of 1, and its gauge was still there.

**Cause.** Its first scrape after each start had fewer attributes, passed for a twin, and got all later failures.

**Fix.** Both scrapes have one instance, and a failure goes to the target that was due. [The attempts](otlp-scraped-targets-again.md) are listed together.

**Test.** `TestATargetKeepsItsSeriesThroughRestartsInAnyOrder`.

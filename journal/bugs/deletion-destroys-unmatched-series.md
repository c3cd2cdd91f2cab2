# A deletion destroyed series that its pattern did not match

**Found by** a model that tested the sequels of earlier finds.

**How it showed.** `delete 'x{job=~"([Aa]|A|A[Aa])|web[^-]+"}'` also took the job `aa`.

**Cause.** Nodes read its selectors through [the rewrite that changed their meaning](mixed-case-pattern-selects-wrongly.md).

**Fix.** From level 4 a deletion with a regular expression has a section that asks for Prometheus' reading. Without it an entry keeps the result of 0.6.0, so that copies agree. Below level 4 a gateway refuses the few patterns whose readings may differ, and those with over 500 wide classes. We also thought of a spelling that 0.6.0 would not rewrite, but a tenant's prefix defeats that, and it would be one more rewrite to prove.

**Test.** `TestNoDeletionIsLoggedThatSelectsOtherwiseThanPrometheus`, `TestADeletionReadsItsExpressionAsItsEntrySays` and `TestTheEarlierReadingStays`.

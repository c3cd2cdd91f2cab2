# One OTLP target counts twice after a rollback

**Found by** the model that tested the second fixes to OTLP, retention and imports.

**How it showed.** With versions 1, 2 and 1 and no failed scrape, a counter had two series. And a target whose second scrape failed kept an `up` of 0.

**Cause.** A resource or a start that is heard again after another is the sign of two processes. A failure was not matched before the interval was known.

**Fix,** for the second: a failure with stale markers is matched at once. **The rollback is open.** Twins that differ only in their version send the same, and I did not find a rule for both. [The attempts](otlp-scraped-targets-again.md) are listed together.

**Test.** `TestATargetThatComesBackAsAnotherIsNotDown`, and `TestKnownATargetThatIsRolledBackAtOnceCountsTwice` for what is open.

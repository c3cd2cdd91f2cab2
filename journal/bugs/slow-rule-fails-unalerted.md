# `TidemarkRulesFailing` never fired for a rule that runs every five minutes

**Found by** a model that tested the manual.

**How it showed.** The alert was pending for 285 s, lapsed and began again, for 17 minutes.

**Cause.** It needed a counter to rise within every window of five minutes.

**Fix.** The gauge `tidemark_rules_failing` counts the rules whose last evaluation failed, and the alert reads both. The counter stays for a rule that fails only now and then.

**Test.** `TestASlowRuleCountsAsFailingBetweenItsEvaluations`.

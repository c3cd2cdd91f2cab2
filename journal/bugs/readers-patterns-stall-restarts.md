# One team's summaries kept a restarted gateway from serving

**Found by** a model that tested the walls between tenants.

**How it showed.** With 24 summaries of 100 wide ranges under `(?i)` in the plan, another tenant was served only 27 s after a gateway's start.

**Cause.** Each leaf of the plan was compiled before the gateway served. So were the patterns in its saved usage, and the ruler compiled those of all rules.

**Fix.** [No decoder compiles](one-reader-stops-the-cluster.md), and parsing a rule compiles nothing costly. The case is served after 0.7 s, and its queries still get summaries.

**Test.** `TestAPlanIsAppliedAndLoadedWithoutCompiling` and `TestNoCostlyExpressionIsCompiledToOrderRules`.

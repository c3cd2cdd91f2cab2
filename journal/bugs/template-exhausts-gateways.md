# An annotation that listed the other alerts ended one gateway after the other

**Found by** the models that tested tenants and rules. 5,000 alerts each listed 5,000 pods with `range query`.

**Cause.** Prometheus' expander writes to a buffer with no limit, and all alerts of a rule were expanded into one string.

**Fix.** A task's texts stay in proportion to its alerts. Templates write to a meter, which cuts a text at its allowance and says so in it. The alert still fires. The meter also counts the turns of loops and the arguments of functions, since a template can spin or double a variable without printing. A query that each alert repeats runs once. A label's allowance does not depend on other alerts, so an alert keeps its identity.

**What lost.** Failing the rule would withhold the page in the very incident that the list is for. Copying Prometheus' 28 functions would drift from them, so they are read from its expander by reflection.

**Tests.** `TestTextsStayInProportionToTheAlerts`, `TestARunawayTemplateFailsAlone` and `TestTemplatesExpandAsInPrometheus` in internal/rules/eval.

**Cost.** Past 8 MiB in one evaluation, texts are shorter than Prometheus'.

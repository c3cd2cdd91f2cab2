# Twelve valid queries got every member marked down

**Found by** a model that tested the walls between tenants.

**How it showed.** Four queries with `(?i)` and 490 wide ranges each were asked three times. As the plan changed, all nodes and gateways were marked down, and another tenant's writes took up to 27 s.

**Cause.** The heartbeat's loop applies the plan. It decoded each new leaf to print it, and decoding compiled, for seconds.

**Fix.** No decoder compiles. A node compiles a summary's costly expressions apart from its tick, as that tenant's work, and starts the summary afterwards. [The decision](../patterns-as-work.md) has the options. The case's twelve queries are still answered, nobody is down, and the other tenant's slowest write and query took 0.9 s.

**Test.** `TestAPlanIsAppliedAndLoadedWithoutCompiling`, `TestNoTickCompilesACostlyExpression` and `TestATenantWaitsOnlyForItsOwnExpressionsAndUntilItsDeadline`.

# Remote read refused a variable that a query answers

**Found by** a model that tested the connectors.

**How it showed.** 700 choices like `svc0-[^-]+` got 400 through a Prometheus, and an answer as a query.

**Cause.** Remote read printed its matchers, parsed them again, and left out the factoring that brought such a variable under the limit.

**Fix.** It takes its matchers as values, and factors them. Classes like `[^-]` [no longer count](../patterns-as-work.md).

**Test.** `TestRemoteReadTakesAnyMatcherThatAQueryDoes`.

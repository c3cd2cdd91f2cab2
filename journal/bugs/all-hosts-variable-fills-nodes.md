# Grafana's "All" of 10,000 host names took nodes past their memory

**Found by** a model that tested the shortcuts of the read path.

**How it showed.** Forty panels with one list of names with escaped dots took nodes of 512 MiB to 755, and new series got 503.

**Cause.** Prometheus compiles a program for a list with escapes or brackets. A matcher was shared only once it was compiled, so each concurrent read compiled its own.

**Fix.** A list is split and sorted, once for all who have it. [The decision](../patterns-as-work.md) has the options. The case's nodes peak at 125 MiB.

**Test.** `TestAListIsNeverCompiled`, `TestAListMatchesItsValues` and `TestACostlyExpressionIsCompiledOnceAndOnlyWhenItIsNeeded`.

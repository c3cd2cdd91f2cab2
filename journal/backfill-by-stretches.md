# Backfill by stretches

**Problem.** Models that tested 0.4.0 found twelve ways in which a backfill or a backtest went wrong and exited with 0. It decided for each series and interval alone, had its own order of rules, and ignored conflicts.

| option | verdict |
|---|---|
| Match stored series by a subset of their labels | Not tried. It can skip the wrong series, and still counts events twice. |
| Remember the filled ranges in a register | Not tried. It knows nothing of Prometheus' history, and goes wrong after a deletion or a restore. |
| Decide for each rule and stretch, from the stored samples | Chosen. A run can be interrupted anywhere. |

An empty result leaves no trace, so a gap in foreign history proves nothing. The rule is therefore evaluated at the foreign times: a result there shows that nobody evaluated it.

**What the random test found.** 7 of the first 600 seeds of `TestAnyBackfillsEqualLiveEvaluation` failed. In two, a series that a stopped Prometheus had left open was not ended at the first filled time, which is fixed.
In five the test's twin was wrong: it ran groups with a `query_offset` past the present.

**Not tried.** The history of a real Prometheus pair with kube-prometheus' rules.

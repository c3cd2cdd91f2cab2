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

## Over real history

Three real Prometheus, one alone and a pair, scraped a mock Kubernetes for 20 minutes with pods coming and going. They ran all of kube-prometheus' rules for 13 of those, with the Operator's external labels.
Each was stopped or killed, and the pair was once down together. Their remote writes were replayed into new clusters, which then loaded the rules and backfilled twice.
The added values were compared with a backfill of the scraped samples alone.

| history | program | recorded samples | second run adds | doubled rules | metrics with a hidden sample |
|---|---|---|---|---|---|
| the pair | before | 7,591 | 3 | 2 | 3 |
| the pair | now | 7,591 | 0 | 0 | 1 |
| the one alone | now | 6,462 | 0 | 0 | 0 |
| the pair, with the external label on each group | now | 7,591 | 0 | 0 | 0 |
| the pair, imported with no external label | now | 7,591 | 0 | 0 | 0 |

- It showed [a doubling](bugs/backfill-doubles-across-labels.md), and [hidden samples](bugs/backfill-hides-at-pairs-end.md). Both are fixed.
- The sample that is still hidden is its series' only recorded one. The first live result hides it, until the second comes: two replicas' only samples pass for one scrape if they are within half an hour. Those times gave that in `dedup.Choose`, and a later run, over half an hour after the sample, hid none.
- All added values were equal but those of rules that read other rules' recorded history, which has other times. Such a reader is filled if its input has a sample within an interval, so it can go by a value that is one evaluation old.
- A restart's hole of under five minutes stays, and is listed, if Prometheus left series open that the rule does not give. With an external label that is so for every rule that drops it.
- With the label on each group, `cluster:node_cpu:ratio` is empty, since one side of its division lacks it. So the manual advises it only for the rules that others read through a range.

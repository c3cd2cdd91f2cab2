# A narrowed join lacks the notes of series that it does not read

**Found by** its author, while listing what Prometheus does with series that match nothing.

`rate(load[5m]) and on (node) info{pod="none"}` is empty, and Prometheus adds that `load` might not be a counter. It has evaluated every series of `load` first. Once the small side
[narrows](../selecting.md#joins) the large one, none is read, so there is no note. The same goes for warnings about mixed floats and histograms, and for the error when two series differ only in their names or `__type__`
and lose those. Values never differ, and the errors for duplicate keys are kept.

**The rule.** A side is narrowed only if no series can make it warn or fail: a bare selector, or its `count` or `group`. `TestAJoinHasTheNotesAndErrorsOfSeriesThatMatchNothing` checks that.

The estate's join with a small side, `node_load1 * on (node) …`, keeps its gain. A `rate` on the large side is read whole again, or joined on the shards, as in 0.5.0.

| not chosen | why |
|---|---|
| narrow a `rate` of one metric that has a counter's name | A series that mixes floats and histograms would still lose its warning, and two that differ in `__type__` their error. |
| narrow if the last whole read raised nothing | The answer would depend on what the gateway was asked before. |
| let each node say that a metric has only floats and no `__type__`, in memory and in files | It would be exact, and would give `rate` its gain back. It needs a new field and a fact that catalogs lack. Not built. |

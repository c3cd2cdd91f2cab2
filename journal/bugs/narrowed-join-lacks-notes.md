# A narrowed join lacks the notes of series that it does not read (open)

**Found by** its author, while listing what Prometheus does with series that match nothing.

`rate(load[5m]) and on (node) info{pod="none"}` is empty, and Prometheus adds that `load` might not be a counter. It has evaluated every series of `load` first. Once the small side
[narrows](../selecting.md#joins) the large one, none is read, so there is no note. The same goes for warnings about mixed floats and histograms, and for the error when two series differ only in `__type__`
and lose it. Values never differ, and the errors for duplicate keys are kept.

To keep the notes we would have to read the series, which is the cost that narrowing saves. Narrowing only bare selectors would keep most, but the usual large side is a `rate`.
`TestKnownANarrowedJoinLacksTheNotesOfSeriesThatMatchNothing` shows it.

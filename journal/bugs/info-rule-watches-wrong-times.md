# A rule with `info()` can watch the wrong times of `target_info`

**Open.** Found by the model that tested the last fixes. 0.6.0 has it too. With `info(x offset 10m - x)` and 40 s of late `target_info`, 15 of 20 recorded samples kept lacking a label.

**Cause.** The repair takes the info series to be read with the offset and `@` of the operand's first selector. A query does that only if all selectors agree, and adds the offsets of subqueries.

**Not tried.** `infoSelector` could call the lines of `read/shared/split` that decide this for queries.

**Test.** `TestKnownARuleWithInfoCanWatchTheWrongTimes`.

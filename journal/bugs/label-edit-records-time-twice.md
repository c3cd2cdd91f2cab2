# An edit of labels recorded one time under both label sets

**Found by** a model that tested the rules.

**How it showed.** 4 to 6 of 80 edits doubled a sum for one interval.

**Cause.** The owner heard of the edit up to a second late, and evaluated a time by the old rule. The new rule began at the edit. An edit that also raised `query_offset` overlapped likewise.

**Fix.** A new rule begins after the last samples of the removed rules of its metric. [The design](../repair-by-times.md) has the options.

**Test.** `TestAnEditOfLabelsRecordsEachTimeOnce`.

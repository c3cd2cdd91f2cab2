# History keeps a false outage if the standby was cut off

**Found by** the model that tested the clients. It is fixed in part.

**How it showed.** The standby could not write for 50 s, and in the last 30 the writer lost its targets. After the standby's backlog had come, `up` still had the writer's zeros, and its stale markers left gaps.

**Cause.** The writer's failures waited only for a standby that had kept up, and a stored sample cannot be replaced.

**Fix.** A failure waits for any standby that had the series in the last 15 minutes, until that has been silent for as long as a scrape can take. This covers two backlogs after an outage of the gateways, and a standby that is a little behind.

**Test.** "the writer's backlog has failures, and the standby's comes later" in `TestWhatAPairHasStoredByThen`, in internal/store.

**Still open.** The reported case, which `TestABacklogUndoesAFalseOutage` shows. Until its backlog comes, a standby that is cut off looks just like one that has stopped, and for that one the failures must be
[in answers within two intervals and 10 s](pair-last-samples-held.md). A longer wait would trade this wrong answer for that one. So the only fix is to take stored samples back.
A deletion can, but it rewrites the shard's files and fences its writes, which is too much for each series of each lost target. Marks that hide single samples would have to be honoured by every reader of blocks,
by summaries, copies and backups. Neither was built.

**Cost.** For 15 minutes after a standby has stopped, a series' first failure gets 202 and is stored about a second later.

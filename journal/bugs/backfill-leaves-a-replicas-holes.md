# A backfill no longer filled single holes in a named replica's history

**Found by** a rerun of an older case, at 9f94a4e9. It passed at 4c8455b0.

**How it showed.** Six sources with `prometheus_replica` had recorded a rule every minute, but for one evaluation in 20. After three backfills 36 of 36 holes remained, and each exited with 0.

**Cause.** Since 42e69c7f such samples are written as the last replica, `~~backfill`. They were stored, but that replica had one every 20 minutes. By that interval a gap of two minutes is no hole, so they yielded.

**Fix.** That stream has a role of its own, as guessed markers have. It takes no part in the choice among replicas, and its samples are added afterwards. So it hides no value, and nothing waits for its markers.
One is left out only where a sender has a value at that time, or keeps its beat, as when a backlog comes after the backfill.

| option | verdict |
|---|---|
| Write copies of a hole's neighbours too, so that the stream has the right interval | Not built. Each copy needs a marker after it, which shows if another hole follows. |
| Write single holes with no name, as 0.4.0 did | That [hides recorded samples](pair-backfill-ghost-at-seam.md). |
| A role | Chosen. It also removes the extra markers at the seam. |

**Cost.** Each such write is chosen anew, with no fast path. A backlog that comes after a backfill counts beside it if it has no beat: under six samples, or over 125 s apart. So does any unnamed sender's.

**Tests.** `TestABackfillFillsAReplicasSingleMissedEvaluations`, and `TestFilledSamplesShowWhatTheFunctionChooses` for the store's caches.

# `dedup=false` listed `~ended` as a replica

**Found by** a model that tested this release, as a lead.

**How it showed.** `~ended` was among the values of `__replica__`, although no sender has that name.

**Cause.** Guessed stale markers have streams of their own, and `dedup=false` gave every stream.

**Fix.** It gives only the streams that senders wrote. Backups and moves still get all. No query's values change, since those streams hold only stale markers.

**Test.** `TestGuessedMarkersAreStreamsButNoReplicas`.

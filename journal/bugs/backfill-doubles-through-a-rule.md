# A backfill doubles a range if another rule lies in between

Open. **Found by** the model that tested imports and restores. 0.4.0 has it too.

**How it shows.** Prometheus has recorded `r = sum(x)` with an external label. With `r2 = r / 100` and `r3 = sum(avg_over_time(r2[30m]))`, the backfill exits with 0 and stores 2 for 1 in 29 of 200 samples.

**Cause.** Further labels are noted only from a rule's own foreign history. `r2` inherits both sets of labels, but all its results count as its own.

**Not tried, for lack of time.** Handing the names of the further labels on to the readers whose results keep them. Handing on only the times would also block what reads `sum(r)`.

**Test.** `TestKnownABackfillDoublesARangeThroughAnotherRule`.

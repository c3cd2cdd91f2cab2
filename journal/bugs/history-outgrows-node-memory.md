# Series that arrived with their history took nodes to five times their memory

**Found by** a model that tested plan epochs. A summary had a grid of 1 s over a week. 400 series were imported with a week each, and two nodes with `--memory 512MiB` held 2,601 and 2,324 MiB.

**Cause.** One upkeep folded all steps past a series' watermark into open panes. The budget was checked only afterwards. A series that caught up after a long lag, or had retired meanwhile, took the same way.

**Fix.** Before it folds, upkeep estimates the steps beyond those that the passing of time brings. If they take more than one run of backfill may, the part starts again. Backfill then works in bounded runs, and spills each.

**What lost,** by reading. Packing the panes between batches: one batch has 16 series or more over the whole window, which is already too much.

**Test.** `TestSeriesThatBringALongHistoryAreLeftToBackfill` in internal/read/node/summary. Without the fix its tick allocated 94 MB, under a budget of 32 MiB. `TestASeriesThatBringsAShortHistoryCostsNoCoverage` guards the ordinary case.

**Cost.** During such an import, and until the backfill ends, the summary's queries take the exact path.

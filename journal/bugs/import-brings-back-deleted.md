# An import brought back late samples that Prometheus had deleted

**Found by** the model that tested the operator's tools.

**How it showed.** All 100 out-of-order samples of a deleted series were imported from the data folder.

**Cause.** The library writes its out-of-order head without the head's tombstones, although its queries apply them.

**Fix.** The import writes that block itself, with the tombstones. It costs nothing.

**Test.** `TestImportOfAFolderGivesWhatItsQuerierReads`.

**The first fix lost samples.** A second model that tested the operator's tools found that corrected late samples were left out, with exit code 0. The log was opened with no blocks,
so its head kept tombstones that Prometheus' own head drops at a cut. It is replayed from where the blocks end, as Prometheus does. The case is `corrected_after_a_cut` in the same test.

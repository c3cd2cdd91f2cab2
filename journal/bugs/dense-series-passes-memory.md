# Writing, deleting from or widening one dense series took its nodes past their memory

**Found by** the model that tested the core. 0.4.0 has it too.

**How it showed.** Deleting ten seconds of a series of 13 million floats took nodes of 256 MiB to 430. Merely writing 42 million took them to 527.

**Causes.** `InSlices` ended a slice only for histograms. A profile of the writes' allocations showed three more. A checkpoint unpacked each table whole (0.5 GB in all). The file's writer kept the times of all of a series' blocks, in case the next had the same (0.3 GB).
And a table that grew alone left a piece of each size in the pools (1.3 GB). Compaction was a wrong guess: it merges block by block.

**Fix.** A slice has at most about 262,144 samples, wherever a series is rewritten, copied or counted. A checkpoint writes the series of a table with over 32,768 rows alone, in slices. The writer keeps one slice's times, and no piece over 1 MiB is pooled.
In one run each, the nodes then peaked at 212 MiB in the deletion, 214 in a widening and 260 in the writes. The parts were not measured apart.

**Cost.** Siblings with over 32,768 samples between two checkpoints are records, and no strip, in that file. A long series' first slice is decoded in vain. Not timed.

**Test.** `TestADenseSeriesIsNeverUnpackedWhole`.

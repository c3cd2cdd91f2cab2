# One query over one long series killed all its replicas

**Found by** the model that tested the core. 0.4.0 has it too.

**How it showed.** `changes(d[14d])` over 42 million samples took three nodes of 256 MiB past 768 MiB, one after another.

**Cause.** A load charged only for native histograms. Floats were taken to be few.

**Fix.** A load asks before each block once it has 8,192 samples, in the kernels and for raw samples. A grid that can be halved is, and a single window that does not fit gets 422.
The hook is not that of the histograms, since compaction and moves slice by that one, and would have cut their blocks elsewhere.

**What failed.** With only that, the finder's script still killed all three. The series went through the reader of strips, which lists all rows first. That now leaves lanes with over 524,288 rows to be read alone.
Then it got 422, but nodes still reached 715 MiB: ten million of the samples were not in a file yet, and were copied from memory in one piece. That asks first too.
The model that tested this fix then took nodes to 712 MiB with `series`, whose look for one sample, and the summing from headers before it, still made that copy. Both now keep to a slice.

**Cost.** Those lose the speed of strips, as at 90 days of a sample every 15 s. A range with over 262,144 samples of one series decodes that many in vain at each halving. Not timed. One window of a series may have a sample for each 256 bytes of a node's `--memory`.

**Tests.** `TestALongSeriesOfFloatsIsChargedAsItIsRead` and `TestALookUpHoldsLittleOfALongSeries`.

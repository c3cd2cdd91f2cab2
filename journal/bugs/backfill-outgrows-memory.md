# A backfill that begins before its series takes several times the gateway's memory

**Found by** a model that tested rules. A gateway of 256 MiB took up to 1,029.

**Cause.** Batches grew to 10,000 steps while results were empty.

**Fix.** A batch has at most 512 times, and is given up for a smaller one at 100,000 values. A gateway holds four at once. The same case took 185 MiB.

**Tests.** `TestBatchesStaySmallWhereManySeriesBegin` in internal/rules/history.

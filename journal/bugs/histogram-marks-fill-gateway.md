# One sum of histograms took a gateway far beyond its memory

**Found by** the model that tested the day's changes to reads.

**How it showed.** `histogram_count(sum(sum by (code) (a)))` over 8,000 histograms took a gateway of 256 MiB to 3,051 MiB. The nodes had 16 GiB.

**Cause.** [The search for the warning about resets](large-sum-lacks-reset-warning.md) first asked for all raw samples. Only each node's own limit bounded its reply, which the gateway charged after decoding it.

**Fix.** Each node is told its part of the query's limit, or 256 KiB if that is more, and fails the read beyond it. The search then asks for fewer series.

**Test.** `TestNoNodeSendsMoreSamplesToMarkThanTheQueryMayHold`, which sees a reply of 2.9 MB without the fix. In the tester's script the peak goes from 221 to 222 MiB.

**Cost.** More and smaller reads. The script's query took 10 s, and the tester measured 1 s with 0.2.0, which does not look for this warning.

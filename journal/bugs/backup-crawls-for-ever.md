# A backup never finished once a shard had many live series

**Found by** a model that tested the operator's tools.

**How it showed.** After 60 s it had saved 35 of 320,000 samples.

**Cause.** A node compared a page's limit with all of the query's memory. That includes the shard's list of series, which no narrower page shortens.

**Fix.** Only the reply counts against the page. The node's own limit still bounds the rest. The same backup takes 4 s.

**Test.** `TestOnlyTheReplyCountsAgainstMaxBytes`.

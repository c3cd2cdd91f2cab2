# The preferred replica's backlog never drained

**Found by** the model that tested senders.

**How it showed.** After 20 minutes away, a pair's preferred replica was taken more slowly than it scraped, and other senders waited for seconds.

**Cause.** A sender puts each sample of a series in another request. For each, the shard loaded up to 39 minutes of the whole family and chose again, under its lock.

**Fix.** A choice for a backlog leaves its family in debt, which each later sample pays off by 64 loaded samples. Meanwhile entries only mark the turns as unknown, and reads choose for themselves.
So choosing costs a constant for each sample, however long the backlog is. With 80,000 series on four shared cores, the tester's script took 90,500 samples a second at 34 µs of the nodes' time each.
The tester had measured 7,000 to 11,600, at 265 to 500 µs.

**Options that lost,** on paper. A fast path for a better stream that is behind would have to restate the rules for torn histograms, since a sender's queues drift apart. Loading a narrower window still costs the whole family for each bucket's sample.

**Wrong guesses.** I first reused the estimate that remote files use for a delayed marker, 260 s after the last sample. Copies then retired different series: debts are not replicated, but a series' newest time is.
It is now worked out exactly. I also made a standby's backlog news to readers, until its first choice was stretched to the lead's newest sample, which settles the family.

**Found on the way.** A replica whose name had expired stayed in its series' list of streams, and spoiled their order.

**Cost.** During a backlog, reads of its series choose, and summaries compute up to 39 minutes again. A series that ends in debt keeps unknown turns, so reading that stretch stays slower.

**Tests.** `TestABacklogCostsLittleForEachSampleHoweverLongItIs`, `TestReadsAreRightAtEveryPointOfABacklog` and `TestCopiesAgreeOnWhenASeriesEndsWhateverTheyPostpone`.

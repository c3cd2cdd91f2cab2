# While shard 0 was out, no shard took a new series with an instance

**Found by** the model that tested suspects from the journal (K14).

**How it showed.** With two of shard 0's nodes down in a cluster of nine, every write of a series that was new to its gateway got 503, though its own shard was well.

**Cause.** Each such write waited for its news to commit on shard 0, even in a cluster too small to use hints.

**Fix, for clusters that have never had 12 nodes.** A shard's reply says whether its new series need news. That begins with an entry which the primary logs once its map has 12 nodes, and never ends. The shard gives no list of pods until a second entry, logged when the first has committed. So no gateway's or primary's outdated map can hide a series from a hint.

**Fix, for larger ones.** A query that skips shards must ask something that every acknowledged write has reached. News goes to two shards, a write waits for either, and a hint needs both.
So an outage of one costs only hints. The controller moves the second off the nodes of the first, and balancing does not bring them together. With both out, which takes four nodes, new series still wait.

**Tests.** `TestNewSeriesNeedShardZeroOnlyOnceHintsMayBeUsed` in internal/write/host, `TestNoPodsAreListedUntilNewOnesAreSureToBeInTheNews` in internal/read/node/serve,
`TestALargeClusterTakesANewTargetWhileShardZeroIsOut` in internal/write/route, and `TestTheNewsShardsOfALargeClusterShareNoNode` in internal/cluster/assign. The simulation of hints writes to either log.

**Attempts and guesses.** Letting each gateway decide by its own map was put aside: one that has not heard of the twelfth node would send no news while another uses hints.
A quorum of three shards asks as many frames of a query and needs two for a write. A lease on lists would have made answers depend on clocks.

**Cost.** Hints begin a few seconds after a cluster reaches 12 nodes. A hinted query sends two frames for news and not one, and news is logged twice. Neither was timed.

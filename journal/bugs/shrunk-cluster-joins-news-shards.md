# A cluster that shrinks puts both news shards on the same nodes

**Found by** a model that tested the history of clients' requests. After 12 nodes became nine, two dead nodes stopped the new series of every metric.

**Cause.** The controller parted the news shards only while 12 nodes stayed, but writes go on needing them.

**Fix.** The controller goes by `Map.MayHaveHints`, as the primaries do when they ask for news.

**Tests.** `TestTheNewsShardsStayApartWhenALargeClusterShrinks`.

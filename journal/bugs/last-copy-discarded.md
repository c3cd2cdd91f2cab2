# A returning node deleted the last copies of its shards

**Found by** a model that tested replication. A node came back after its shards had been rebuilt and their new holders lost. It deleted its copies after 30 s, and `accept-loss` left 0 of 72,000 samples.

**Cause.** It took a shard for complete if the map's view had all the wanted nodes. And `accept-loss` looked only at nodes that the map connects with the shard: see also [accept-loss-drops-joiner](accept-loss-drops-joiner.md).

**Fix.** A copy goes only once the view's primary has said that its epoch has committed and that each member is alive and whole. Nodes report the logs that the map does not know of, and `accept-loss` takes those nodes into its view.
It is refused until every node that is up has opened its shards and reported. The script keeps 63,720 samples, all that the node had.
So it does with seven new nodes in place of two, where the old build kept 35,280 although the command came before the 30 s were over.

**Not tried.** Requiring that the map has the members up. They are up when they come back with empty disks too.

**Tests.** `TestTheLastCopyIsKeptAlthoughItIsUnwanted` in internal/write/sim, and a case of `TestALossIsAcceptedWithEveryNodeThatMayHaveACopy` in internal/role/controller/leader.

**Cost.** An unwanted copy goes up to a second later, and stays while its primary cannot be reached.

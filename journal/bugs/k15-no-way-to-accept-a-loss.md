# A shard whose copies were all gone waited for ever

**Found by** an earlier model, and noted in the journal.

**Cause.** Only a member proposed a view, and none was left. No move starts without a source either.

**Fix.** `tidemark accept-loss --yes`. Nodes report the shards in which they are stranded. A shard qualifies if each of its nodes is written off or up, and each member that is up is stranded in the present epoch.
The controller replaces its dead replicas at once, and makes a view that is `Fresh` again and trusts no one. The ordinary recovery then takes the best log of all, and `LastFresh` voids the bases and the gateways' records from before.

**What lost.** Decommissioning alone as the word. It already means "the other copies may go on", so the third such command would have lost data with no question. It also cannot speak for
[snapshots](staggered-snapshots-never-start.md), where no node is down. It stays the first step.

**Wrong guesses.** The first form recovered from the best log, and was overtaken 50 ms later by two worse ones that passed for intact. The recovery now makes its own log the base.

**Tests.** `TestAShardWhoseCopiesAreAllWrittenOffStartsAfresh`, which now gives the command and first checks that the shard waits without it, and `TestRandomFaultsWithAcceptedLosses` in internal/write/sim;
`TestALossIsAcceptedOnlyOnceEveryCopyIsWrittenOff`; `TestAClusterGoesOnAfterEveryCopyHasBeenWrittenOff` in e2e.
With no shard ever counted as hopeless, all four fail, and so does `TestSnapshotsFromDifferentMinutesMayBePutBack`. That test also fails if the recovery does not make its log the base.

**Left as it is.** A shard at two copies that loses one and then meets a restart must wait: see "A lost node and two restarts" in [fencing](../fencing.md).

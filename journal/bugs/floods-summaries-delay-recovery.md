# After a flood on saturated cores, a widening and a roll take minutes (open)

**Found by** a model that tested plan epochs, on 72 nodes. The work that was [set aside](../set-aside.md) saw the like on 400 and 1,000.

**How it shows.** 36 nodes in three zones shared four cores, with 6,400 series being written and one panel open. For 15 s, 500 heavy queries were each sent three times. Then a zone was killed and started again,
the metric was widened, and the nodes were rolled. Each column is one run.

| | the flood earns summaries | the same, with no widening | the flood has `exact=true` |
|---|---|---|---|
| failed panels, throughout | 0 | 0 | 0 |
| whole after the zone's return | 5 s | 6 s | 4 s |
| widening | not ended in 150 s | | 4 s |
| roll | in its second wave after 180 s | in its second wave after 120 s | 7 s |
| longest write | 5.5 s | 2.7 s | 2.9 s |

So the cluster recovers from the zone's loss, and from the queries themselves. It does not recover soon from the 500 summaries that they leave. I did not run on until those drain, after ten minutes without use.

**Cause,** as far as it is known. Their warm-up takes every core for minutes, since each node takes all four for its own. A dump had 70 backfills running. The move was waiting for its targets' summaries,
and stopping nodes for their peers. The panel's own summary also [fell behind](starved-upkeep-misses.md), so it took the exact path.

**What failed.** A move that does not wait for summaries which [nobody has read](roll-waits-for-floods-summaries.md). It still had not ended after 120 s, so that was not kept.
Likely the one summary that is read waits behind the others, or shares their passes. Not tried: warming such summaries only once one of their queries comes again.

**A second attempt** tested that guess. The move left out the unread summaries, and the others' backfills went ahead in the queue, as for a stopping peer.
On three nodes with backfill turned off, such a move ended. On 36 nodes after the flood and a zone's loss, with no writes going on, it had not after 60 s in one run and 70 s in another. So that was not kept either.
What it then waited for was not traced. A running backfill is never interrupted, and a move also waits for catch-up copies of under 100 ms, or for 20 slower ones.
Without the change, the roll's first wave took 38 s, and 22 of 36 nodes had restarted after 80 s. No panel failed.

**Tests.** None of the whole, since it depends on load. [the entry on upkeep](upkeep-takes-a-whole-node.md) and `TestKnownASummaryInUseMissesWhileItsUpkeepIsStarved` show two of its parts.

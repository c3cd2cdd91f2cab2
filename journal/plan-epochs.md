# Plan epochs

## The problem

A summary is only right if every shard of its metric has computed it, over the whole range, under one definition. The
plan changes every ten seconds, on hundreds of nodes, and any process may die halfway through a change. Nothing may
wait for the slowest node.

## What we took from prior work, and what we left

| source | taken | left, and why |
|---|---|---|
| Online schema change in CockroachDB and TiDB | A change is durable before anyone sees it, so a successor can only finish it. Removal has two steps, and ids are never reused. | Their two-version lease and the wait for every node. They need it because a stale writer corrupts a shared index. Our summaries derive from one shard's own samples, so a stale node can only fail to attest. The wait would have let one dead node stop all adaptation. |
| Materialize's frontiers | Coverage is an interval per shard, and a read uses the intersection. | A lower bound that only rises. Ours also moves back, during backfill. |
| RisingWave's barriers | The backfill cursor is per partition, not per worker. | The barrier. No data flows between our shards, so there is nothing to align. |
| M3's cutover times | Old and new overlap. | Trust in the clock. A scheduled start says nothing about a node that heard late. |
| TimescaleDB's invalidation log | Writes at the hot end log nothing. | See `summaries.md` for what replaced dirty ranges at the live edge. |

These are from their published design documents. We ran none of those systems.

## The choice

Safety rests on one check at read time, on the gateway, over what shards said in the same reply as their data. The
controller's view of coverage only decides when to drain a predecessor and what to show people.

We weighed a third state in the plan, "serving", which the controller would set once every node had reported coverage.
It would spare gateways a wasted round to a warming summary. It would also cost one more version per summary, up to ten
more seconds of promise 5, and it would still need the read-time check, because a node can lose coverage after it has
reported it. We did not build it.

## Things that the first design did not say

**A summary's window is part of its definition.** A span that grew in place would have changed "one unchanging
definition" under a reader. A longer range therefore makes a new summary, and the old one drains once the new one is
warm. It costs one more backfill of the overlap.

**Windows have three kinds of edge.** With only "a span back from now", `offset 1d` on a one-hour panel needs 25 hours
of steps, and an incident review that repeats one hour of last week needs a week. So an edge is now, a lag behind now,
or a fixed time.

**The rules live in `Plan.Apply`, not in the planner.** Every member refuses a version that skips a number, forks,
reuses an id, or deletes a summary that no earlier version drained. A planner bug then stops the plan, and cannot make an
answer wrong.

**History travels in the plan.** Each member derives the last hundred versions' reasons from the deltas that it applies,
so a new leader and a gateway with no controller can both explain the plan. It is capped at ten changes of each kind per
version, since one version can add tens of thousands of summaries.

# Gathering: one reply per shard, with one node misbehaving

## The problem

A node merges its shards before it replies, so replies cannot be taken apart. Hedging makes them overlap. A paused node looks just
like a large query, and repeating large queries under load makes an overload worse.

## Decisions

**A reply counts whole or not at all.** If any shard in it has been answered already, it is dropped and its other shards are asked
for again. Each drop implies an accepted reply, so the round always advances. In the chaos test shard i holds 4^i, so the sum shows
any shard counted twice or never.

**Probe, do not guess.** A fixed hedge delay cannot serve both a 1 ms refresh and a 30 s scan. A read that has waited 10 ms sends
the node an empty read. Only a node that does not answer that either, within 25 ms plus four times the usual, is silent. Its shards
go to replicas that look better, and later queries avoid it until it answers. A node that is alive but slow is hedged on a
budget of one frame in twenty. I did not build the fixed delay.

**Few nodes or all.** A small read takes a greedy cover of its shards, with ties broken by a hash of the query, so a panel keeps to
the same replicas. A large one is spread over every replica. Size is guessed from the last read with the same selector shape, ignoring
the values of equalities, and an unknown shape counts as large: two wasted messages cost less than a scan on a third of the cores.

**A failed summary restarts inside the round**, so it does not wait for a slow sibling leaf first. Version W is judged when all
leaves are in, by the pure function `Judge`. Re-reading a leaf can lower W again, so it is judged until nothing changes. The gateway
also checks each attested coverage itself, and does not rely on the node's OK.

**Never shed only what a swap displaced.** My first thought was that any leaf with a candidate summary which did not answer is
displaced. That would exempt a whole miss storm while its summary warms. It is displaced only if a summary answered this same query
within two minutes.

## Measurements

On a fake clock, six nodes, 1,000 queries 5 ms apart, one node bad from the start (`TestOneBadNodeFailsNothingAndDelaysOneQuery`).
None failed or changed path.

| the node is | queries delayed | worst, summary | worst, exact |
|---|---|---|---|
| dead, or without a lease | 0 (one more hop, which takes no time here) | 0 | 0 |
| paused | 1 | 39 ms | 39 ms |
| alive, but 5 s slow | 5 | 61 ms | 283 ms |

On real processes: three nodes, `tidemark-bench run --scale 0.005 --queries 6000`, 60 s timed, with one node stopped by SIGSTOP for
15 s of them. A second cluster ran the same load at the same time with no fault. The machine was shared and overloaded (load average
about 60 on 32 cores), so only the comparison means anything.

| | failed | panel p99 | slowest panel | from summaries | hedges |
|---|---|---|---|---|---|
| no fault | 0 | 48 ms | 94 ms | 86.4% | 0 |
| one node paused | 0 | 37 ms | 89 ms | 86.4% | 1 |

Neither run had a wrong answer among 265 checked. The overload caused no false hedge, which I had feared.

## Left

With two warm replicas of three, no single node of a three-node cluster keeps all of a metric's summaries unless the map arranges it,
so a summary read can take two frames where an exact read takes one. [storm.md](storm.md) has the shared rounds of a hot summary.

# Which feed starts its summaries next

## The problem

The testers' `flood-storm` leaves 7,000 summaries of the metric `wide`, and then opens eight panels on four other metrics. On four cores, those on `m2` had no summary 60 s after their third miss.

The first guess blamed `feed.beginNext`, which goes in the plan's order. But a feed is one metric on one shard, and `m2` had only a few summaries.
A build that logged each node's queues every 10 s showed the cause. The queue of feeds was ordered by the last summary that each had started, lowest first.
The feeds of `m2` had kept up, and stood at 6,758. Those of `wide` crept from 3,144 to 4,700 in a minute, and took every turn.

## The change

That queue is now first in, first out. A feed waits for at most one slice of 5 ms of each other feed.

| option | outcome |
|---|---|
| **feeds take turns** | chosen |
| start a summary out of order when a read misses it | Not built. One number tells which summaries a feed follows, and a followed one with no part counts as empty. A mistake there gives wrong answers |
| backfill that is missed goes before repairs | Not built. Established dashboards would pay for the repairs in their reads |

Old and new ran alternately on four cores. A small, nearly idle cluster of another test and some compiles shared them during all runs but the first.

| build | violations of promise 5 | panels with a summary, of 8 | the slowest of those 8 |
|---|---|---|---|
| old | 3, 17, 14 | 7, 6, 6 | none in about 70 s |
| new | 0, 0, 0 | 8, 8, 8 | 25, 15 and 20 s after its third miss |

Of all panels in the new runs, the slowest took 34, 28 and 26 s.

## What is left

- A new panel on the flooded metric still waits for the flood's starts. That is a known issue.
- A node over its limit of bytes warms nothing until the planner makes room, or for 25 s. The logs showed such stalls on two nodes after the change too.

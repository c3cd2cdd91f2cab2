# Panels whose leaves are gigabytes

Timings are from five cores of a shared machine. None is from full load.

## The problem

At full load 194 panels failed, 184 of them with 422. One was a join of 1.4 million series with build info, summed by version and route. Its
answer has a few dozen series, but the shards could reduce it only to a group for each pod and route. It failed at every refresh, for two
reasons that fed each other: a failure left nothing in the cache, and a 422 is no demand, so it never got a summary.

## Slices (70acc3f)

A range that passes a memory limit is evaluated in slices of time. The cache already kept only final results, so the refresh needed nothing new.

- **React, do not predict.** The first attempt is whole. Slicing every query that might be large would read each window's overlap again on
  the nodes, for all the queries that fit. The wasted attempt comes once for each text and gateway.
- **Widths** start at a sixteenth of what failed and aim at half the limit. With a small gateway that stalled at a few steps, because labels
  alone took nearly half. Slices under 32 steps may now take seven eighths.
- **One answer, one source.** Every slice attests the whole range. A change of source starts the range over, as it does for a cached entry.
- **The entry gets each shard's earliest position**, not the first slice's. Another replica may be behind on writes that are in flight.
- **Crowding is a queue.** A query that others crowd out used to get 503. It now gives its memory back and waits for one of two turns. A turn
  is one slice, so a day's load does not hold up an hour's.
- **A load that times out keeps its slices.** Grafana gives up after 30 s, and without this such a panel would never load.
- A sliced query joins no shared round, nor does its tail. A round cannot vouch for an entry that no round made, so each refresh would start over.

I had expected trouble from series that collide across steps, but this Prometheus checks that step by step. The crossed test found two cases that I had not:

| case | what happens |
|---|---|
| `topk(scalar(k), x @ end())` | Prometheus takes `k` from the first step. Such queries are not sliced. The cache had the same bug for `topk(scalar(k), vector(1))`. |
| a subquery whose range is shorter than the step | It also runs between its windows, and can warn or fail there. Slices of a query with a subquery now share a step. So does a cached tail with its entry. |

## Joins on the shards (4676959)

[Wide panels](wide-panels.md) dismissed this because the two sides are on different shards. The gateway can carry one to the other.

I first meant to have nodes return the finished aggregation, which needs a second expression for the gateway. It is simpler to **rename**.
Pods with the same info form a class. A node replaces `pod` by the class at the steps at which that pod has info, and so its groups merge. The
gateway replaces the info side by one series for each class, and evaluates the same expression. Ratios, `label_replace` and subqueries above it
needed nothing. The checks on the data did not change either: a histogram or an overwritten label shows in the merged groups as it did before.
Info that is not all ones, or has a key twice at one step, is not sent, and the evaluator gives Prometheus' error.

A key travels as a 64-bit hash and the number of its class and steps, 12 bytes, sorted so that a node builds no index. Summaries keep their
groups by pod, so they do not depend on the info metric.

Three nodes with 480,000 series under live writes, a half hour of 53,000 series by version and route, two runs each, before and after on separate clusters:

| | ms before | after | gateway's CPU ms before | after | nodes' before | after |
|---|---|---|---|---|---|---|
| a refresh | 44, 44 | 16, 16 | 39, 42 | 6, 6 | 146, 112 | 45, 41 |
| a first load from summaries | 123, 104 | 26, 24 | 122, 106 | 10, 9 | 379, 282 | 82, 66 |
| the exact path | 187, 179 | 99, 86 | 141, 162 | 22, 16 | 661, 658 | 404, 369 |

The nodes gain too, since a summary's groups fold straight into their classes and are never copied or encoded. By version and job, with one group for each pod, a refresh went from 16 to 12 ms.

In one process, with 432,000 groups, an hour on the exact path and 2,412 MiB for a query:

| | first load, s | refresh, ms |
|---|---|---|
| in five slices (the same join with `/`) | 12.6, 9.9 | 477 to 575 |
| on the shards, joined after the scan | 5.5: nodes passed their limit, so it was sliced too | 263, 400 |
| on the shards, joined every megabyte | 1.4, 1.3 | 210 to 230 |

It costs a second round, and the keys go to every node. So a join is sent only if its size is unknown, or a guess at the bytes favours it by a
megabyte. With one series for each pod that means first loads and not refreshes. The weights of that guess are not tuned on a real network.

## Quantiles

Where each shard has too few values for a sketch, two thirds of a summary read went to adding them one at a time. Counting them in an array
first took `BenchmarkSketchOfShards` from 49 to 54 ms down to 23 to 27.

## On a real cluster

A gateway with `--memory 192MiB` served the benchmark at `--scale 0.03 --queries 3000`, while three giants were refreshed through it. No query failed,
and none of 1,319 checked answers differed. Twelve queries queued, in 189 slices. The giants' answers equalled those of a large gateway.

## Left

Of the 11,630 panels over 100 ms at full load, 960 were fleet-wide joins and 2,180 fleet-wide histogram quantiles. I did nothing for the latter. Locally they take 5 to 12 ms,
and two or three times that in the second after a step. My guess at full load is bytes: each group comes from up to 48 nodes, for the 22 steps that one late source
forces on every refresh, or for all steps on a gateway that lacks the entry. Nodes could leave out the groups that have not changed, if the gateway kept each node's last reply.

`avg`, and joins other than `*`, are not pushed down. They rely on slices.

# Finding and stopping what hurts

A new operator could not see which metric filled the nodes or which query filled their cores, and the status page stayed green when its
gateway hung. The first version of all this is 9442880 and fd0e846.

## Counting series

| option | why, or why not |
|---|---|
| Nodes count all the time and report to the controller | Not built. It pays for a walk that nobody may look at, and stops with the controller. |
| A PromQL `count by (__name__)` | It reads samples, and knows nothing of labels. |
| **A new kind of look-up** | It inherits "exactly one reply for each shard", the leases and the failover from reads. A test pauses and kills a node, and the counts stay exact. |

A full list of pairs would grow with the series. So a node sends up to 10,000 metrics and jobs, its 500 largest and 500 fastest growing other
pairs, and for each label the 1,024 values with the lowest hashes. That is 43 KB for 30,000 series. The price: a pair other than a metric or a
job can be counted too low. I chose lowest hashes over HyperLogLog since each sampled value carries its counts, so the same sample also tells how many values are new.

Growth needs no history, because a series knows its first and last sample and stays live for ten minutes after it ends. Births alone were my
first idea, but with a quarter of all series replaced each hour they would only list the largest metrics again. Growth is births less the older
series that ended. A rollout cancels out, and a label that holds request ids does not. Near the series limit ended series retire after two
minutes, and growth then reads too high.

On four nodes with 357,059 series, a count took 0.07 to 0.11 s and 0.55 to 0.68 core-seconds, on a shared machine. It gave the same total as `status`, and the same numbers of
pods and instances as the label look-ups. That would be about 20 core-seconds for 12 million series, which I did not run. So a gateway keeps a count for 5 µs a series,
and the page asks once a minute. `BenchmarkFleet` merges 400 tallies in 0.43 s, and took 0.7 to 0.8 s before it skipped hashes that can no longer be among the lowest.
Comparing each label with the last series' before hashing it gave 0.51 to 0.67 core-seconds, which is no gain, so it was not kept. Counting by the label pool's offsets, without building labels, is untried.

## Running queries

Every query goes into a map under one lock, with a cancellable context. Nothing is formatted until somebody asks. Costly runs are summed by text and dashboard, or
one refreshing panel would fill the list.

`BenchmarkCheapQuery` gives 0.6 to 0.8 µs and three allocations a query, and 1.0 to 1.4 µs when four cores do nothing else. At 6,700 queries a second that is under a hundredth of a core.

**Cancelling the query was not enough, and I had assumed that it was.** The test passed on its first run, and then failed in CI with 13 core-seconds used
in the 3 s after the cancel. A dashboard's query that runs for a second gets a summary at once, and warming that is the same work, twice. Keeping the test's limit
of one core-second took four steps (the parent of c2a7436):

| step | core-seconds after the cancel, in the runs that still failed |
|---|---|
| The leader drains and deletes the query's summaries that have never answered, and forgets its demand. Draining alone does not stop a backfill. | 1.7 to 5.1 |
| A backfill looks up between smaller batches if its window is 30 minutes or more. | 1.6 to 4.2, on a crowded machine |
| The leader keeps at it for 10 s rather than 3, since each member must first report the drain. | 7.2, once in six |
| The cancel also waits for a version that was just being committed. | none in ten |

A dashboard that asks again gets its summary again. `plan forbid` is for that.

## The plan on the page

The leader searches, sorts and pages, and does the slow part outside the planner's lock. A search that parses as a query finds whatever serves its leaves,
so spelling does not matter. A version's entry in the plan names ten changes of each kind. Keeping all of them there would put them on every node and on disk,
so the leader keeps them in memory. A later leader works out from the plan what it can, and says how many it lacks.

With 150,000 summaries `BenchmarkLargeFleet` took 0.20 s for a page and 0.28 s for a search, in one run. An open page asks every 3 s, so each takes up to a tenth of a core from such a leader.

With its gateway paused by SIGSTOP the page said so after 3.9, 4.9 and 3.9 s, and was fresh again 0.15 s after SIGCONT. The old page had no timeout, so it waited for ever.

## Kubernetes

With no container engine, a real API server and StatefulSet controller drove plain processes: docs/kubernetes.md says how. Writing the manifests showed that a member gave
its HTTP port under the host's own name, which no other pod can resolve. It now uses the advertised one. The nodes cannot start in order,
because none is ready before three have joined.

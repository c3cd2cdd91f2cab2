# Stopping a runaway with one command

**The problem.** A quota keeps a runaway inside its metric, and its 400 names the label. But the runaway then holds twice the quota until somebody changes the senders, and each of their writes is logged as failed. A costly panel could be cancelled, and asked again 30 s later.

**The rules.** A series that a drop rule matches leaves the request, as if its sender had left it out. A query whose one spelling is on its tenant's list gets 422.

## Where the check goes

It comes first in `Resolve`, before the rate, the keys and the quota. So nothing after it knows of drops, and remote write, OTLP, exemplars and the written counts need no case each. The slow twin is a second cluster that is sent the request without those series.

| how a known series avoids the matchers | |
|---|---|
| a hash of the rules in each series' key, so that only new series are matched | Not built. It is free afterwards. But each edit makes all of the tenant's series new, in the middle of a flood, and since keys moved to the nodes a gateway cannot change them. |
| **a test of the metric's name, where the decoder has it** | Built, first for each series and then once for each run of siblings. |

`BenchmarkDrops` sends known series of eight labels, four to a metric. Its totals were too noisy on a machine with a load of 45, so these are from profiles of ten million samples, in which the whole write took 340 to 420 ns a sample.

| the tenant's rule | for each series | once for siblings |
|---|---|---|
| another metric, with a name of the same length | 32 ns | 5, 5 and 11 ns |
| a pattern of metrics | 25 ns | 3 ns |
| no metric, as in `{user_id!=""}` | 540 ns | not run again, since every name passes |

The last reads each series' labels a second time, and more than doubles the cost of that tenant's writes. It stays, since the usual runaway has a metric. OTLP and a series that the keyer cannot place are always matched whole. Their labels are built anyway.

## Where the rules are kept

They are in the quotas' register, and not one of their own. That one already has a lease, copies between gateways, notices on other shards, a wait after a start, and a place in backups.

One thing was new. A write could go on with old quotas, since those refuse nothing without looking again. An old drop rule would answer 204 and lose wanted samples. So a request that matches looks at the lease first, and gets 503 if the rule may have been removed.

## What is never dropped

- **Restores and imports.** A backup has the rule and the samples from before it. A restore sets the rule first, and would lose them.
- **Rules' results.** `{job="test"}` would silently take `ALERTS`, and a recorded sample is promised to be the query's answer.

## What counts as everything

`{user_id!=""}` is a fair rule and `{job!=""}` is not, though they have one form. Counting the matches cannot tell either: a tenant may have nothing but its runaway.
So some matcher must reject the empty value, and on `__name__`, `job` and `instance` it must also reject an arbitrary name. `{cluster!=""}` passes that. It then meets the question, since somebody reads its metrics.

## Who has read it

The filter of reads says that a metric was read in the last 15 to 30 days, and not by whom. Adding dashboards to it would have about doubled its entries in the estate, and so hidden unread metrics. They are in a list of 100,000 pairs instead, which a restart loses. The filter still makes the command ask then.
Rules are found in their texts, so one that has yet to run counts, and one with another value of a label does not.

The preview may fail, since it is needed when the cluster is busiest. It then says so, and `--yes` goes ahead.

`tenants costs` proposes only unread metrics. Dropping the series of an unread label would change each sum over their metric.

## One spelling of a query

The planner's `ownerOf` keeps inner parentheses and tells `m` from `{__name__="m"}`. Plans store its hashes, so it could not change, and package `block` has its own. It takes all parentheses out and puts each operation in a pair.
The first form printed `(-0) ^ 2` as `-0 ^ 2`, which is another query. A seed of the fuzz test showed that. A tenant with a blocked query pays a second parse only for texts that contain its longest plain label value, or an escape.

Rules are blocked too, since the costly query may be one. The command names them, so that no alert stops unseen.

## The token role

A `rules` token also opens queries. An alert or a backtest can show any series anyway, and `rules load` reads what has been recorded. A backfill stays with the admin token, since it writes history.
The log names a token by 32 bits of its SHA-256. A line number of the token file was the other choice, and changes with each edit.

## The memory comes back

Three nodes with the default retention held a million series of one metric. `drop add` took 0.7 s, with its preview. The sender went on, at 2,000 of those series a second. One run:

| on one node | live series | heap, MiB | resident, MiB |
|---|---|---|---|
| before the flood | 0 | 5 | 47 |
| at the command | 1,000,000 | 148 | 240 |
| 10 minutes later | 1,000,000 | 149 | 227 |
| 15 minutes later | 0 | 8 | 249 |
| 16 minutes later | 0 | 8 | 63 |

`tenants costs` had promised 406 MiB for three copies, and the heaps of three such nodes would fall by 420. The wait is three sweeps. Letting a dropped series' stale marker through would not shorten it, since a runaway's sender sends none for series that it still has.

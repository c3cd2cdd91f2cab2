# The series limit follows real bytes

## The problem

A node charged 1,500 bytes of `--memory` for a series. The estate needs 33 million copies on each of nine nodes with 26 GiB, and they allowed 18.6 million, less what long labels weigh.
A heap profile of 2 million of its series, with queries, had 265 bytes for each, and under 200 once siblings shared more.

The constant was not safe either. A pair with long labels takes over 1,500 bytes, and the rules let in 2.25 times the limit. Summaries could take two fifths of the memory and queries over a half, whatever the series took.

## What to measure

Only the last was built. The others lost on paper.

| option | why not, or why |
|---|---|
| a lower constant | Series take 107 to 725 bytes in the shapes below, and far more with the longest labels. Any constant wastes most of the memory or runs out. |
| a price for each series, fixed at its birth | Labels are shared among siblings and shards. The first series pays for all, and may be the first to retire. |
| the live heap alone | It misses nothing. But it is known only at each collection, and includes whatever a merge or a query held just then. A high reading refuses series for good. The least of several readings lags a flood, which then takes the reserve too. |
| the structures' sizes alone | Exact and prompt, but blind to indexes, buffers and whatever is added next year. |
| **the sizes for the limit, and the heap for the rest** | The limit is a third of the memory, divided by the mean size of a series. The heap sets a ceiling at once, and lowers the limits only if three collections agree. |

A shard sums the capacities of its arrays whenever an entry changes its counts, and keeps that in an atomic number. A write with new series adds those up after each 1/256 of the limit, and takes no shard's lock.
Once a second would not do: a flood of long labels fills a small node in less. Only a primary consults any of this, so replicas cannot disagree.

The ledger still counts in series. So errors, metrics and the reports to a controller of 0.5.0 keep their units. Long labels still weigh more, which bounds how far one group's part of the reserve can exceed the mean.

`TestSeriesMemoryIsCloseToTheHeap`, in bytes for each series or stream:

| | heap | counted |
|---|---|---|
| 16 siblings | 107 | 106 |
| lone series | 294 | 282 |
| a unique label of 400 bytes | 547 | 540 |
| a metric and a job each | 725 | 603 |
| pairs of lone series | 587 | 596 |

The estate at 2% on one node was counted at 127 bytes a series, and held 175 with samples and indexes. By that mean, 26 GiB allow 72 million.

## The shares

| percent of `--memory` | |
|---|---|
| 33 | the limit. Two fifths would leave a node at its limit no room to roll out half of its series beside their indexes |
| 60 | series with the ended ones, indexes and buffers. The old rule of twice the limit lay above the ceiling, so churn would have made everyone wait |
| 75 | the ceiling, with samples too |
| 65, less what those hold | summaries, between 1/32 and 2/5 |
| 1/4 of what is left of 92 | queries side by side. With the one that has its turn, they count up to three times as much |

Samples are no part of the mean. A backlog can fill an eighth of the memory with them, and would lower the limit by over a quarter just when senders catch up.

A steady metric may still double, but only up to the ceiling. One metric that is all of a full node therefore can no longer roll out all at once, unless its old series end first.

## Backups

A backup stores whatever its primaries admit, and three primaries that each fill their own room bring it three times as much. Now a node at its ceiling tells its peers, and they answer for it.
The other choice was to drop it from the view. That loses no series at first, but leaves two copies of everything on it, for a runaway's sake.

## One tenant's churn

The bound on ended series held for everyone, so a tenant that churned left the others only the reserve. Now it holds only for tenants whose ended series are over a third as many as their others.
If no tenant is, all fit, since the bound is at least 4/3 of the limit.

That alone failed the test. The other tenant got no 400 at first, but waited at the ceiling for five minutes, since the churner took back each place that came free. So a tenant that churns stops 1/8 of the limit sooner.

## Rollbacks

After a refusal, the metrics that grew stopped at three quotas in memory, ended series included. That was for runaways whose targets flap, and it [refused ordinary rollbacks](quotas-checked.md#ended-series) for 15 minutes.

| option | a flapping runaway gets | a rollback loses |
|---|---|---|
| three quotas | 3 quotas | up to all, for 15 minutes |
| no bound, and the nodes limit it (not built) | two more with each failed scrape, until the nodes are full | nothing |
| 503 in place of 400 (not built) | the same, more slowly: the waiting sender holds back the series that would show the flap | nothing, but all its samples wait |
| **no new series for 2 minutes after ended ones have come back and passed the ceiling** | 4 quotas | nothing, unless the runaway flapped; then for 2 minutes |

Huge targets often time out, so with no bound a quota would fail against a common runaway. The new rule acts on what a tenant has done, and not on what it might do.
It looks for series that came back, and not only for a count above the ceiling. Otherwise a quota that is set on a runaway would refuse the rollback that follows.

Three narrow losses stay among the known issues: a brief dip, markers that a restart forgets, and blame before an upgrade is final. They have three causes, and I found no one rule for them.

## Floods

`BenchmarkFloods` offers three nodes of 512 MiB new series as fast as four cores allow, and reads their anonymous memory every 20 ms. No cgroup bounded them. The collector lets garbage fill 90%, so that is the floor of the figures.
Each is one run. A steady job lost no write in any.

| flood | seconds | peak, percent of `--memory` |
|---|---|---|
| siblings; labels of 4 kB; a metric and a job each; pairs; cheap series and then costly ones | 35, before the fixes below | 69; 87; 84; 83; 83 |
| one node has half the memory | likewise | 88 |
| wide queries and their summaries | 60 to 100 | 121, then 115, then 97 |
| churn with long labels | 35; 110; 80 | 89; 205; then 94 |
| churn, wide queries and a restart | 110; 70 | 151, then **138** |

The first runs all passed, and I took that for proof. They ended before any series retired, and their queries were cheap.

- **Queries.** A summary's part counted only once it was built, and an evicted summary left its labels in the interner. Renewing a label pool took 96 MB of tables. Mending those gave 115. Wide queries also take over a third more than they count, so their share went from 2/5 of the rest to 1/4.
- **Churn.** When the series retired, their text was in the old dictionary, in the new one and in a checkpoint at once. It now counts three times. The estate shares its text, and is counted at 124 bytes with that.
  Copying less at a time would be the better fix, and would give such series their room back.
- **All at once** still fails. [A later entry](retiring-takes-memory.md) has its profile. Hours of churn were not run.

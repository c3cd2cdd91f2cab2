# The write path with keys, checked

A model that wrote none of the code read the [keys of series](keys.md), the packed entries, the store's new layout and the log's index.
It then recorded what clients sent and got back while real processes failed. It found no lost sample, and none in another series.

## What is promised about writes

| promise | checked by |
|---|---|
| An acknowledged sample survives a crash, and is in every exact answer | every answer, and a last read from each zone |
| It is in its own series and tenant, bit for bit, at its own time | values that are a hash of the sender, the labels and the time |
| A write with 400 keeps its valid samples. Any other failure is a 503 with a hint | each reply |
| Each replica of a pair is stored | `dedup=false` |
| A deletion stays, and spares later writes | deletions among the writes |
| What a drop rule matches gets 2xx, is never stored, and is not in the written counts | rules that come and go under faults |
| A move of a metric loses nothing, and a restore has all up to `sync` | widenings during the faults; restores into new clusters |
| A cluster rolls from 0.5.0, back, and on through `finalize` | the same checks, during the roll |

Not checked here: the headroom of quotas, the 5 s target for the longest write, power loss, wrong clocks and `accept-loss`.

## Can a key reach another series?

There are two steps, and each has its own guard. A key finds a ref only if 96 bits of the hash agree. A ref finds a series only if its generation does.

| case | why not |
|---|---|
| a cull, a sweep or a move frees a slot | Each raises the round in the next generation. The table's old ref is then unknown, and the series goes with its labels. |
| a table is recalled from entries that never commit, or on a backup | Whatever replaces those entries has another epoch or another salt. |
| a restore, or controllers that draw another secret | A table belongs to one secret. Keys under another fail their check. |
| a gateway with an old grid | The old shard turns the ref away, and the define that follows learns the grid. |
| tenants | The key has the stored name. The default tenant's reserved names get no key. |
| pairs | The key has the stream's label, from the same code that builds the labels. |
| a replica replays | Logs have only refs. No key leaves the primary. |
| a deletion during a request's rounds | Each round has the fences that the request began with. |
| OTLP moves a series to its process | That changes the series' key in the request, and OTLP never goes by key. |

## The runs

All ran on four cores of a crowded machine. The faults were kills, pauses, cuts, resets, empty and old disks and torn logs, of nodes, gateways and controllers.

| run | samples read back, over all reads | lost, wrong or undeleted |
|---|---|---|
| 5 nodes, tenants, pairs, rules, widening and a bucket, with a retention of 4 minutes | 469,000 | none, but for a rule's result below |
| the same on 15 nodes, with hints and the default retention | 1.6 million | none |
| 16 nodes that write by phases, with OTLP and histograms | 1.6 million points | none |
| a roll from 0.5.0, back, and through `finalize`; twice, once with many checkpoints | 1.4 million each | none |
| 4 shards, 275,000 series that come and go | 5.1 million | none, but for -0 below |
| 4 shards, 464,000 series, quick sweeps, drop rules and the early recall | 9.9 million | none |
| 4 shards on nodes of 160 MiB | not counted | none in two zones; the third could not be read |
| last, with retirement in waves: a third roll | 1.5 million | none |
| last: 12 nodes, one fault at a time | 1.1 million | none, but for a rule's result below |
| last: 4 shards on nodes of 96 MiB, 229,000 series and drop rules | 5.4 million | none |

The runs with few shards are there for collisions of short keys and for reused slots. A planted scrape that was never sent shows as lost.

## What the runs showed besides

**A young pair with noisy values is dear.** Its replicas sent unrelated values, and pods lived for about a minute. Each sample then took about 100 µs on each copy, mostly in
`rechooseFamily`. Three nodes used 19.5 s of CPU with 0.5.0 and 18.6 s with keys, so this is not new. Without churn it was 15.9 s, over a series' first eleven scrapes.
With 36,000 such streams on starved cores, a node with an old disk had not caught up after 290 s and one more restart, and that run was ended unread. Where the replicas ended the same pods, nodes caught up within 90 s.

**A shard stayed in two zones.** After overlapping faults on four small nodes, its copy in the third zone was not in sync 90 s after the last fault. The other two zones had every sample.
The tester deleted the folders too early to learn why. The node may have had no room, or still have counted as slow.

**Writes get 503 beside a deletion of other series.** That hit 8 of 5,300, on overloaded nodes. A primary cannot spare an entry that has a retired series' ref, or a fence from before its own start. Which it was is not known.

Three reports were the checker's own:

| report | cause |
|---|---|
| 72,189 values were 0 and not -0 | `prompb` leaves -0 out of a message. That is 1.41% of the samples, the share that the load made -0. The load no longer has any. |
| `2 * r:sum` was not repaired, with a retention of 4 minutes | It looks back for 5, and [such a rule gets no repair](../docs/rules.md#late-samples). One late sample showed it again with 4 minutes, and not with 15 days. |
| `2 * r:sum` differed from twice `r:sum` in one of three last reads | That read fell between the repairs of the two rules. They agreed 4 s before and 4 s after. |

## The older tests

| finding | outcome |
|---|---|
| The router's tests of faults, moves, fences and limits ran only on the gateway's table, which remote write no longer uses. | 26 now run with keys too. Three that count on the first frame having labels keep to the table. |
| The test of a collector's false page was deleted with its bug, and the seeds of the remaining test pass without the fix. | That test has the two seeds that fail without it. |
| A flapping runaway may reach four quotas, where its test allowed three. | Looser. The old bound's mechanism is gone, and [the trade](limit-in-bytes.md#rollbacks) is in the manual. |
| A subquery's page could begin at any time while its load lasted. | Looser at first. It may now wait only while a scrape is missing. |
| The test of a noisy sender reads the limit from the refusal. | It no longer pins the limit, which now follows bytes. |

The other changes follow a mechanism that went, or a changed signature.

# Dividing a hot shard's summaries among its holders

## The problem

[Readers](hot-shards.md) each kept all of a shard's summaries. With eight holders, warm-up cost about five times what it did with two, and memory 2.7 times. Upkeep doubled, since all but one [stand by](standby.md).

## Options

| | |
|---|---|
| Hash over the warm holders of the map at hand | Not built. A holder that comes takes summaries that it has not warmed, and the old keeper cannot know when to let go. |
| Any two holders, with a handover | Not built. Readers go in twos with three zones, and at once when a node is full or a move needs the zone. Each of those would have to wait for a handover, or lose both keepers of some summaries. |
| **Two holders, of which one is a replica, with a handover** | Built. The rules for readers stay as they were. The price is that with eight holders a replica keeps about 0.39 of the expressions and a reader 0.17, not a quarter each. Range reads still go to the highest rank of all, so most of a replica's surplus stands by. |
| Hash by summary, not by expression | [Built later](hot-teams.md#dividing-by-leaf). It would be more even, but every holder would evaluate every popular expression. |

Summaries of instants stay on every holder. They have no backfill, and their cost is their reads, which two keepers could not share as widely.

## What it gains

`BenchmarkHolders` replays one shard of `http_request_duration_seconds_bucket` with the 167 summaries that a plan of full load had for it. It adds up all holders, on one core of a busy machine.
Three runs, whole and divided in turn; the median, and the range.

| holders | warm-up, CPU s: whole | divided | upkeep, CPU ms a minute: whole | divided | memory, MB: whole | divided | the fullest holder, MB: whole | divided |
|---|---|---|---|---|---|---|---|---|
| 2 | 3.0 (3.0-3.2) | 3.0 (2.9-3.6) | 308 (290-398) | 307 (266-362) | 29.1 | 29.1 | 20.7 | 20.7 |
| 4 | 6.6 (6.0-6.7) | 3.2 (3.0-4.1) | 452 (431-499) | 320 (295-423) | 45.3 | 31.7 | 20.7 | 19.7 |
| 8 | 14.2 (13.3-15.9) | 3.5 (3.3-4.1) | 620 (574-880) | 419 (337-438) | 77.7 | 36.8 | 20.7 | 19.7 |

**The fullest holder gains almost nothing.** The metric has nine expressions, and `rate(_[1m])` has 98 of the summaries. Its range reads went to one holder before too. But they could spill over to seven others when that one was busy,
and now to one. I did not measure throughput at that point. Widening the metric is what divides one expression.

## What the tests found

`TestEverySummaryIsCoveredWhileHoldersComeAndGo` plays 60 restarts, outages, losses, decommissions and changes of load on each of 12 seeds, one at a time. After each map it demands that every summary can be read, also with the gateway
or the nodes one map behind. It caught four planted bugs: a handover that does not wait, a pair with no replica, a third replica that stops being warm early, and a move that ends before its handover.

The test on real processes failed at first. It restarted a reader, waited until the status showed it warm, and killed a replica. For about 1.5 s the summaries of those two took the exact path. There were two causes, and the test is unchanged.

- After a crash a node gets no read lease for 1.5 s, but reported itself warm. On a divided shard it now needs the lease for that.
- While a node opens its store it has no hooks, and so reports that it keeps no summaries to wait for. The leader took that for warm. A member now begins with a hook that reports no warm shard.

## What it costs

- A shard with readers used to outlive the loss of several holders with all its summaries. Now it outlives one, or one zone, as other shards do.
- A handover does not wait for summaries that came after it began. Old and new keepers warm those side by side, and the old may finish first.
- A reader that goes takes its copies along, so those summaries have one keeper until the handover has warmed another.

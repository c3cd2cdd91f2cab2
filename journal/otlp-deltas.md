# Why OTLP deltas are refused

Commit 734ccb15 stored deltas as they came, with a label that `rate` and `increase` knew. Those two were right, but remote read, ratios with cumulative series and `x - x offset 5m` were silently wrong.
So the aim this time: unchanged PromQL answers as if the process had exported running totals, whatever happens to the points on their way.

## The trial

The commit "otlp: try eight designs for deltas against a cumulative sender" has a model of each design, and the next removes it. One process exports each minute for five hours.
Prometheus' engine answers six queries at each minute: `increase` over 5 minutes and over 2 hours, `x - x offset 5m`, a ratio with a cumulative series, a subquery, and the `increase` of a copy.
The copy is what a recording rule or a federating Prometheus took each minute. The oracle is the same process' cumulative exports, under the same events. An answer is wrong if it is 5% off, and each case has 20 seeds.

| design | right through | ended by | example |
|---|---|---|---|
| as sent, with no special functions | nothing | any query | `x - x offset 5m` is -10 for 53 |
| a running total in the gateway, as in Prometheus | retries, idle intervals, retention, deletions | a restart, and a late point | the offset is -1,970 for 47 |
| a running total made by the shard's log, which rejects late points | all but late points | one point that is 3 minutes late, in 20 of 20 | `increase(x[5m])` is 22.9 for 41.2 |
| the same, adding a late point to the next sample | likewise | likewise. The count is kept, but in the wrong window | the ratio is 0.56 for 1 |
| the same, beginning anew from a zero wherever the point before is missing | retries, failovers, retention, deletions | a late point, or an idle interval, which SDKs do not send | the offset is -1,980 for 47 |
| stored deltas, added up from the start of each read | most rates | two reads with different starts, with no fault at all | the offset is -1 for 53, and the copy's increase 288 for 109 |
| added up from each full 2 hours | long increases | each boundary | the offset is -1,220 for 55 |
| added up from the oldest stored delta | retries, late points, idle intervals, failovers | retention and deletions: the total falls, and a copy takes that for a reset | the copy's increase is 2,170 for 101 |

Summaries and caches were not modelled. They keep results of earlier reads, as the copy does.

## The two that came closest

**The log's total** is small, and fails only for late points. But those are the usual result of a fault: a collector sends from ten queues, and retries each batch by itself with a backoff.
No mending is possible without rewriting samples. Say totals of 10 and 15 are stored, and a delta of 7 belongs between them. Any samples between them that never fall add up to an increase of 5, and any fall makes it at least 15. It should be 12.
Answering 503 until the missing point has come fails too, since a gap is also what an idle interval or a dropped batch looks like.
Rejecting the late point is at least not silent for the sender. But it loses counts at every failover, and no query says so.

**The total from the oldest delta** would be right if retention and deletions left behind the sum of what they removed. It was not built, because it is not small:

- A value depends on all earlier samples. An instant query needs the total at the start of every block, on disk and in the bucket, or it reads 13 months.
- One late point changes every later value. Summaries, caches, long windows' totals and the repair of rules all assume that a sample changes only the windows that hold it.
- Each tenant's retention, each deletion, a move, a backup of a range and a restore would have to carry that sum, for floats and for native histograms whose buckets change.
- Processes with equal resources are the main reason to send deltas. Their points can have one millisecond and one value, and then look like a retry. 734ccb15 kept 1 KiB of fingerprints a series for that.

My first guess was that a zero at each gap would save the log's total, since `increase` then adds up in any order. It does so over two hours. But the resets are made by the network, and the extra samples upset short windows.

## What users do instead

A delta is rejected with a reply that names the SDK's setting and the collector's processor. The collector adds up before anything is queued or retried, so what Tidemark gets is safe in any order.

Six processes sent a counter, a histogram and an exponential histogram each second for 70 s through a collector 0.165 with `delta_to_cumulative`. A fifth of the intervals were idle, and 5% of the exports came twice.
A node and the collector's gateway were killed, and that gateway was paused for 7 s, so the collector retried 9 times. In that one run, all 3,944 values of eight queries equalled a real Prometheus' over the same counts sent as totals,
by the default path and with `exact=true`. They included an offset, a ratio with a cumulative series, a subquery and both quantiles. Rules and remote read were not in the run.

The processor has the faults of a running total, on the short hop from the sender. Both of these were seen, and the manual names them:

- Deltas of 1, 100, 10 and 1,000, with the 10 out of order, gave 1,101 and a reply of 200.
- After `max_stale`, a total of 1,101 began again at the next delta, 5,000. PromQL sees no reset in that, and counts 3,899. So the manual sets it to 24 hours. A collector's restart should do the same, and was not tried.

# Counts of series are kept, not taken

## The problem

Above half of its limit, a node walked all its series to learn their number by metric and job, and new series waited for that. Before a refusal it walked them again.
Writes queued behind those, known series included. Three nodes with a limit of 2.15 million each were offered 4.8 million series:

```sh
tidemark up --memory 12GiB
tidemark-bench run --scale 0.4 --history 8s --duration 0
```

## Why over twice the limit got in

One earlier run had ended with 9.06 million series live and 5.97 million counted, and this one let in 212% or more. Polling 0.5.0 every 3 s showed why:

| seconds | live | counted |
|---|---|---|
| 7 | 1.30M | 1.12M |
| 13 | 2.10M | 1.72M |
| 25 | 2.50M | 0.52M |
| 62 | 3.69M | 0.48M |
| 108 | 4.72M | 0.35M |

A series stopped counting after three missed samples, which is 12 s here. The counts slowed writes so much that the series which had got in were silent for longer than that.
So each count found room, and only the second bound, at 2.25 times the limit, ever refused. With senders that go on, the silent series then come back, and known series are never refused.
The run of 9.06 million had stalls of 30 to 40 s, so I take it to be the same; I did not repeat it.

Quick counts alone would not end this, since any outage of a gateway or a sender makes the same silence. So a series now counts until its stale marker, or for five minutes after a sample last arrived.
That also needs no interval, which a checkpoint forgets. The cost is that churn without markers counts for longer. At 460 million new series a day, five minutes are 1.6 million.

## The design

Each series has a standing: the counts that it is in. An entry recounts the series that it begins, ends or brings back, and tells the node's ledger by group. A series that is scraped as usual costs one test for a stale marker.
The ledger does nothing for a group until that is next used: then it learns whether the group has held steady, and what its size was when the node filled. So no call depends on the number of groups, which a runaway can make as large as the number of series.

| question | options | chosen |
|---|---|---|
| silence, which comes with no entry | a timer for each series, which each sample would move; counting until retirement, which overstates tenants' counts for 15 minutes; a background pass | the pass, 1,024 slots to a read lock, at most 2 million series a second |
| series that are admitted but not yet applied | release at the reply, which counts them twice meanwhile and refuses writes that fit; release before the apply, which leaves a gap | release under the same lock that counts them |
| what an heir of full shards knows | the series' ages, which mislead once the steady metric has rolled out and the runaway is the oldest; a log entry and a section of the checkpoint; a message | every node is told what any refuses, and takes the rest for steady |
| whether a late series may wait | sampling its own shard, which may have none of the backlog; a timeline that each late sample updates | the pass and the recounts report late series, in buckets of 10 s |

Only the chosen ones were built. An heir needs to be told something, because the shards of a refused runaway and of a steady metric can have equal bytes.

Two things came free. Births and returns are now told apart, so only births use up the reserve, and the estimate of what jobs could have been granted is gone. And the saved file shrinks to the refusals, since a restart is just an heir of its own shards.

## What it gains

Three nodes, a gateway and the sender shared 12 cores of a 32-core machine whose load was 35 to 90. The builds ran alternately.

| the command above | 0.5.0 | now |
|---|---|---|
| until the first 400 stops it, s | 109; 183 | 13; 15; 11 |
| replies of 503 | 31; 180 | 0; 0; 0 |
| live series, as a share of the limit | 220%; 220% | 125% (first run) |
| with 32GiB, where all fit at 84% of the limit, s | 16; 27 | 16; 23 |
| with 64GiB, s | 14; 14 | 16; 14 |

A second load, run once on each, sent 1.5 million known series every 15 s to the same cluster. Then came a runaway of up to 40,000 new series a second, and then a rollout of a third of the pods.
Both builds stopped the runaway at the limit and stored the whole rollout, with no 503.

| write p99, ms | 0.5.0 | now |
|---|---|---|
| known series, before the runaway | 226 | 213 |
| known series, during it | 999 | 262 |
| the rollout | 1,048 | 313 |
| the runaway | 1,010 | 229 |

A review takes 11 ns a series (`BenchmarkReview`), so 50 million take half a second of one core every 25 s. Admitting and releasing a series takes 1.5 µs among 500,000 groups that are not in the cache (`BenchmarkAdmitAtTheLimit`).
A series takes 3.4 bytes more (`BenchmarkSiblings`). No node with 50 million series was run.

## What failed

- At first every sample of a series that had ended was recounted. Samples over three hours old never bring a series back, so in `BenchmarkApply`, whose samples are that old, one took 210 to 300 ns instead of 105 to 160. Those now skip the recount, and the two builds are level.
- Three bytes of standing for each slot, free ones included, broke the bound on what retired series leave behind. They now lie beside the series.
- I first let a steady group add its size to its ended series at twice the limit. A backlog that had waited passed for steady, and went beyond 2.25 times the limit. Both measures now allow twice the steady size.
- The old ledger took the least size since a group last grew for its steady size, and corrected that a tick later. With no ticks the least size stayed, and 100 of a rollout's 1,200 series were refused. It now takes the present size.
- The slow twin found two missing recounts: a late sample that gives a series its second one, and a deletion of a late series.

## What it gives up

- A runaway that no node has refused yet passes for steady on a node that restarts or inherits it just then, and may double once. Until the upgrade is finalized no heir is told anything, and at first any runaway could then double. So an heir now makes 0.5.0's guess while that lasts: a group that came with shards and has over half of a full node is not steady. As in 0.5.0, a smaller runaway may double, and a steady metric of that size gets only the reserve until the heir has had room. No rule does better, since their shards can have equal bytes.
- A load of history still [lets a runaway past the limit](bugs/restore-frees-runaway-job.md). Its sender writes by refs that the gateway has from the load, so no primary sees those series as new.

# A record of clients under faults, before the release

A model that wrote none of the product recorded what clients sent and got back while real processes failed, and checked that against the promises.
It found **no lost sample and no wrong answer** in 19 runs with 742 faults. Three of those runs, with 121 faults, were of 63e5d0ce. [Two more](#after-the-last-fix) followed the one fix that came later.
It found two broken bounds and one needless refusal, which are [below](#what-was-found).

## The method

The recorder is the [general one](sample-path-checked.md), extended, and is outside the repository. It runs three controllers, three gateways and 3 to 15 nodes in three zones, behind proxies.
It deals kills, pauses, cuts, crash loops, and old, empty, flipped and torn disks, to one member, a zone or all. Faults overlap, with at most one loss of data at a time.
For each request a sample is required, absent or optional, by the times of its writes, deletions and drop rules. At the end everything is read through each zone, and the bucket is restored into a new cluster.
Up to three runs shared four cores, which were often saturated. So nothing here is a measure of speed.

## The promises

| promise | check | how much |
|---|---|---|
| Durable; a node with an old or empty disk catches up first | Raw reads, sample by sample. A flood's samples by count and sum. | 119 million acknowledged; 84 million comparisons one by one |
| Same answer, by either path | Prometheus' engine over the record. Once all is quiet, summary against exact. | 131,310 answers from summaries, 48,726 exact and 806 mixed; 8.2 million points |
| Whole, versioned | Coverage holds the range, headers agree with the body, and no member's version falls. | every answer; members every 2 s |
| Uninterrupted; what survives what | Nothing fails within one plain fault. Otherwise a failure is 503 with a hint, no process exits, and the cluster is whole in 90 s. | [with exceptions](#other-reports) |
| Adaptive | Only that every panel comes from a summary after at least 100 s with no fault. | 12 runs |
| A recorded sample is the query's answer | Four rules over series with late samples, at every time, against the engine over all that was acknowledged 75 s before the read. Chains, `ALERTS` and firings. | 243,106 comparisons; 4,718 of them were of a sum with a sample over 10 s late |
| Long windows | `increase`, `rate` and five functions over time, of up to four days, beside late samples, deletions and offloading. | 3,318 answers with a window of days |
| Remote read and `/federate` have all that was acknowledged | Both forms of reply, sample by sample. A federated sample is stored, and no acknowledged one is newer. | 9,813 and 4,741 replies |
| A point's own time decides its promoted labels | Each is stored once, under those labels, also if it is late or sent again. Sums count it once. | 196 changes; 335,473 comparisons |
| Deltas are rejected | Sums and both kinds of histogram. `partial_success` counts them and says why, a request of only deltas gets 400, and no read shows one. | 16,098 points |
| A drop rule's matches get 2xx and are never stored | From the reply to `add` until `remove` is sent. All others are stored, and 2.0's counts leave them out. | 1,524 edits; 39,928 samples dropped |
| Once a deletion succeeds, no answer has its samples | Queries, look-ups, exemplars, both ways out, and restores. | 411 deletions |
| Tenants are apart; quotas | Equal names in three tenants. A rollout within twice the quota and a runaway's steady neighbour lose nothing. No series is put out. A write over the rate stores nothing. | 3,402 writes past a quota of series; 5,735 over a rate |
| The write limit holds a flood back, and refuses nothing | Up to 32 writers burst at one gateway, and some hang up while they wait. All their acknowledged samples are stored, and nothing is held at the end. | 825 bursts were seen held |
| Pairs | The preferred replica shows, the other only in holes, and `dedup=false` has both. A disorderly pair must equal a twin that was written in one go. | every run |
| Widening changes no answer | All of the above while metrics move. | 387 moves begun |
| The bucket has all up to `sync` or `complete_through` | Restores, also of copies taken during faults. | 34 restores |
| Upgrades need no outage | Members start as 0.5.0, restart as either release, and are finalized halfway. | 2 runs, without rules |
| A process keeps to `--memory` | The live heap and resident memory, beside 60,000 to 100,000 series of one tenant and large reads. | 6 runs; gateways of 128 MiB stayed under 111 |

Between 0.7 and 13% of a run's points were within reach of an optional sample, and so undecided. A sample that was sent or read again counts again.

## The runs

| load | commit | seed | nodes | faults | samples acknowledged | answers |
|---|---|---|---|---|---|---|
| a flood | 5f2e4b51 | 75003 | 6 | 37 | 17.4 million | 15,345 |
| | c7f9ba48 | 75021 | 6 | 48 | 10.5 million | 12,583 |
| | **63e5d0ce** | 75031 | 6 | 36 | 10.6 million | 10,045 |
| that, with one fault at a time | b5aa1302 | 75007 | 6 | 32 | 10.6 million | 11,998 |
| four days of history, partly only in the bucket | 5f2e4b51 | 75004 | 6 | 51 | 0.6 million | 12,099 |
| that, with more moves and deletions | b5aa1302 | 75011 | 5 | 47 | 0.5 million | 12,705 |
| | c7f9ba48 | 75022 | 5 | 45 | 0.6 million | 12,109 |
| | **63e5d0ce** | 75032 | 5 | 45 | 0.5 million | 10,295 |
| many series on nodes of 128 MiB | b5aa1302 | 75009 | 3 | 35 | 11.3 million | 9,551 |
| on nodes of 64 MiB | 5f2e4b51 | 75006 | 3 | 31 | 8.8 million | 7,950 |
| | b5aa1302 | 75013 | 3 | 20 | 4.7 million | 6,131 |
| that seed again, to compare a trial fix | b5aa1302 | 75013 | 3 | 46 | 7.9 million | 8,797 |
| | with the trial | 75013 | 3 | 40 | 6.7 million | 8,076 |
| that, resending old scrapes on purpose | **63e5d0ce** | 75033 | 3 | 40 | 7.3 million | 7,787 |
| from 0.5.0 through `finalize` | b5aa1302 | 75008 | 6 | 56 | 3.9 million | 11,353 |
| | c7f9ba48 | 75023 | 6 | 50 | 2.3 million | 8,538 |
| many nodes | b5aa1302 | 75010 | 15 | 49 | 5.2 million | 12,344 |
| zones lost for 25 s or more, with hot summaries | b5aa1302 | 75014 | 9 | 19 | 9.9 million | 40,151 |
| frequent deletions, printing why a write is barred | b5aa1302 | 75012 | 3 | 15 | 0.1 million | 4,012 |

A seed fixes the faults' draws, but not the load or the timing. Not counted are a trial of the unchanged recorder, whose restores I broke off, and one with no faults that showed three errors in my additions.

## The checker can fail

It caught all 26 errors that were planted, one at a time, in the clean record of seed 75010. Nine are new: a sample missing from a remote read, a series missing from federation, wrong promoted labels,
a delta that is not counted, one that is stored, a dropped sample that shows, a flood that is one sample short, a gap in a series that got in, and a wrong recorded value.

A build with two planted bugs gave 616 violations in a run with no faults. One made a row of totals wrong by 1, and the other skipped repairs of under a half. So the load does reach rows and repairs.

## What was found

**A large resend took a node far past its memory.** Nodes of 64 MiB reached live heaps of 283 and 237 MB. In a profile of the second, 170 MB were the windows of `store/late.go`.
A resent series whose sample is in a file takes about 5 KB there, and counted as one sample. My sender had 60,000 series in a request, which began on four shards.

- In that second run two nodes were catching up for three minutes after the last fault. About 580 requests failed, and one write waited for 18.5 s. The cores were saturated too, so the heap may not be the only cause.
- A resend to one node after a clean restart did not show it. Nor did that seed when it was run again, so the comparison with a trial fix proved nothing. A test of the store alone shows it every time.
- 63e5d0ce allows an entry 4,096 windows. With deliberate resends the heap then reached 142 MB, of which 75 were windows. That fits 19 MB for each of four cores, which no pool counts yet. So a very small node can still pass its `--memory`.

**A runaway passes its quota's ceiling after an outage.** With a quota of 60 the ceiling is 135, and 16 of the 19 runs ended with 160 to 240 series.
At a scrape every 2 s, a pause of 10 s in the gateway that held its write was enough. It [stays open](quota-headroom.md#after-an-outage).

**Any deletion on a shard can refuse a held-up OTLP write.** Twice, within one pause, such a write got 503 though only other tenants had deleted. `seriesOf` gives up on an entry with the ref 0, which a build that printed its reasons confirmed.
By the code, those are the requests to end a renamed series, which follow a change of promoted attributes for 15 minutes. The retry succeeds. It stays open, in the row of the [like refusal](bugs/write-refused-beside-deletion.md), with no test of its own.

## Other reports

| report | cause |
|---|---|
| 75003, 75004, 75006: some rules were 5 to 8 minutes behind, two minutes after the last fault | It fits the [known wait](bugs/ended-series-hold-up-recording.md): their inputs had many series of one sample and no marker, and in the first two a rule without those had caught up. Their later times went unchecked. Later runs waited, mostly with fewer such series, and rules caught up in 0 to 231 s. |
| 75004: 48 recorded values are missing | The checker took one rule's times for those of another that was 16 s further behind. It now goes by each rule's own, and the same record passes. |
| 75006: seven writes got 503 at the series limit | The manual promises that at the ceiling. The checker now counts them apart. |
| 75007, 75033: one write of the runaway got 503 | Its series had to be counted first. In the second run no fault was under way, and why the count was late was not traced. |
| 75012: two writes got 503 just after their gateway's pause | The known refusal beside a deletion. |
| 75013: two writes of the tenant with rollouts got 400 | They were late by the stall above, after three rollouts in 15 minutes. That is the bound for late series. |
| 75013: a node was killed 45 s after SIGTERM | That is the recorder's limit, and the manual allows 5 minutes. What it waited for was not traced. |
| 75014: one write got 503 with no fault | A drop rule that matched it was being removed at that moment. |
| 75032: a tenant got 7% more than its rate and savings allow; three others under 1% more | A request gets in while its gateway knows of no debt, which explains the small ones. The 7% was not traced. A gateway that restarts begins with full savings. |
| a flood's writes got 503 for having more than their share | The manual allows that while writes are slow. In the run that was searched, all 49 were the flooding tenant's. |

## Not checked

- Wrong clocks, power loss, full or slow disks, `accept-loss`, S3, a failing bucket, backups in folders, imports, retention, tokens and TLS.
- Waits and the recovery targets, the 60 s of promise 5, the miss storm, the half push, sketches' bounds, and warnings.
- OTLP as protobuf, its cumulative histograms and processes with equal resources; histograms in `/federate`; `--series-per-metric` and blocked queries; backfills, and edits of running rules.
- That the write limit shortens a quiet tenant's wait. Only the loss of samples, refusals and held requests were judged.
- An upgrade and 15 nodes on 63e5d0ce itself. Shards of millions of series.

## After the last fix

A second model, which wrote neither the product nor the checker, ran both unchanged on 1b7897bc. That has ac81f748, the scheduler's fix. The two runs shared four cores, and each was made once.
There was **no lost sample and no wrong answer to a query**, no exit and no panic. The checker failed the first run, for one metric's missing metadata.

| load | seed | nodes | faults | samples acknowledged | queries answered | restores | violations |
|---|---|---|---|---|---|---|---|
| a flood, as 75031 | 76041 | 6 | 40 | 9.1 million | 7,673 | 2 | 5 |
| nodes of 64 MiB with resends, as 75033 | 76043 | 3 | 37 | 5.8 million | 5,588 | 1 | 0 |

- **The five violations are one help text,** missing through each zone and in both restores. Its metric was written once, and that sample is stored. The write got 204 just 0.4 s after nodes of two zones were both marked down.
  That fits the [documented cost](bugs/metadata-shard-fails-spared-metrics.md) of not waiting for a description's shard, which the checker does not allow for. I did not confirm that those nodes held that shard.
- The runaway passed its ceiling of 135 again, with 200 and 340 series. The second is more than in any earlier run.
- Nodes of 64 MiB again passed their `--memory`, with live heaps of up to 126 MB. In that run 128 writes got 503 at the series limit.

**The fix, by reading.** I found no way for it to keep a turn, deadlock or starve a class. It clears a time that only `placesLocked` reads, and the next thing that the worker does is to take the lock and free its core.
`seize` no longer clears that time, but sets it under the same lock. The choice of a class is unchanged. `stepOut`, `Capacity` and `Lend` still wait for the lock within a turn, so a long wait there can count as an overrun. I did not measure that.

**The checker's two corrections** hid no broken promise that I could find, but each is looser than what it replaced. So I also checked records with both taken out.

- *Each rule by its own last time.* 75031, 75032 and 76041 have no further violation without it, and no rule is behind. With it, a rule that stops for good gives only a note, and the same edit allowed 10 s more before that note. The 48 values of 75004 were never seen to arrive.
- *503 at the series limit.* [The manual](../docs/internals/bounds.md#the-series-limit) allows it only for new series, but the checker excuses it for any, and at any heap. Without the correction 76043 has 52 violations, all of this kind.
  I looked up the series that each of 616 such replies names, in 75006, 75033 and 76043. In 551 it was new. In 65 it had a stale marker from over a minute before, or one sample over five minutes old, and so could have retired.
  None was a live series, and no such write took over 15 s. The record cannot show whether the node was really at its ceiling each time.

**A later fix, fd5483ff,** keeps each tenant's waiting workers by age. By reading, `byAge` cannot be empty when it is read, lack a worker that is removed, or keep one that has left.
It changes only together with the class' queue, under the same lock, also when a wait is cancelled. A job changes its tenant's part only while none of its workers runs or waits, and a tenant is forgotten only without jobs.
Both loads were run once more on it, with new seeds and the checker unchanged. There was **no lost sample and no wrong answer**, no exit and no panic. The checker failed the second run, for six refused writes.

| load | seed | nodes | faults | samples acknowledged | queries answered | restores | violations |
|---|---|---|---|---|---|---|---|
| a flood | 77041 | 6 | 49 | 11.2 million | 8,913 | 1 | 0 |
| nodes of 64 MiB with resends | 77043 | 3 | 34 | 6.5 million | 5,312 | 1 | 6 |

- Four writes of the tenant with rollouts got 400, about 10 s after all members had been killed and restarted. They were 30 to 34 s late, at its third rollout. That fits the bound for late series, as in 75013.
- Two writes of the flooding tenant got 503 for having more than its share, 18 s after the faults. The manual allows that while writes are slow; I did not confirm that they were.
- The runaway ended with 240 and 231 series, past its ceiling of 135. Nodes of 64 MiB had live heaps of up to 128 MB, and 241 writes there got 503 at the series limit, which the checker excuses.

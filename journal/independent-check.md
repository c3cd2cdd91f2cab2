# The independent check

Four checkers, none of which wrote any of Tidemark, recorded clients one after the other while members failed, and checked the record
against each promise. The client and checker share no code with the product or its benchmark, and are kept outside the repository.
The fourth repeated the whole check on 2c5b6a6, the commit at which that round's code was frozen.
**The latest checks are the last on this page:** a fifth checker, with a new recorder, [checked df26acd](#the-check-at-df26acd), and a sixth [722b275](#the-check-at-722b275).

**At 2c5b6a6 no acknowledged sample was lost, no answer was wrong, nothing crashed, and no run broke a promise.** On the way there the check found
[five faults](#findings-before-2c5b6a6), which were fixed. **Promise 5 still has [known gaps](../docs/summaries.md),**
and this load has none of their cases.

**It all ran on one shared machine,** so power cuts, clock steps, slow disks and lost machines were imitated. Four clusters shared
six cores, with their data in memory, so the times here measure nothing about speed. Another checker used [separate machines](separate-machines.md).

## The check at 2c5b6a6

I compared [the earlier list](#the-promises) and [its additions](#the-check-at-0b2d2c5) with the six promises and the pages on guarantees, limits,
operations, pairs, PromQL and the API, and added these. In every run one gateway had `--memory 64MiB`.

| promise | checked by | reached |
|---|---|---|
| An entry from another gateway holds every acknowledged sample | Each second a write, a quarter of them held back and sent late, and then the same range through the next gateway. Gateways restart | 7,067 entries fetched; 1,404 first answers of a gateway had cached steps |
| A range in slices gives the same answer | products, an exact `quantile`, a subquery and a join over 768 series at 500 steps, mostly at the small gateway | 4,360 slices |
| So does a join on the shards | five forms against 736 info series that go stale, come late and are at times not 1 | 1,861 joins |
| Bare range selectors and moving parameters get summaries | such panels, and a new one every 15 s | 7,233 answers from summaries |
| A takeover lasts under 40 s through any gateways | retries in round robin, while the gateways are stopped or killed in turn | 34 s at most |
| A gateway with a slow clock keeps one writer a turn | 3 days behind for 70 s, and then 40 s behind | |
| A stopping node serves until its peers are warm | each node is stopped as soon as the last is started, twice round; no request fails and no established panel leaves its summary | 838 such panels |
| Writes go first | 1,000 clients send heavy queries at gateways and nodes on two cores; no write fails, and a refusal is 503 with `Retry-After` | 29 of 1,960 writes over 1 s, the longest 2.3 s |
| Status needs no controller | each member is listed up, with the version that its own `/metrics` has | 50 listings |

| run | samples acknowledged | answers checked | queries refused |
|---|---|---|---|
| scripted | 2,204,068 | 58,482 | 1,247 |
| random | 845,552 | 22,061 | 0 |
| partitions | 1,283,917 | 33,755 | 954 |
| clocks and disks | 1,150,413 | 31,335 | 0 |
| broken links | 1,042,080 | 28,880 | 0 |
| changing members | 985,114 | 26,512 | 0 |
| power, checkpoints every 8 s | 1,047,187 | 24,187 | 0 |
| power, each fsync 15 ms late | 868,856 | 21,876 | 0 |
| power, default checkpoints | 2,042,789 | 56,078 | 0 |
| power, 16 shards, steady scrapes | 1,336,378 | 39,942 | 0 |
| new: gateways fail in turn, then all controllers | 1,441,675 | 37,714 | 0 |
| new: a gateway's clock is behind | 892,005 | 24,892 | 0 |
| new: nodes stop back to back, then beside a paused or empty peer, then all at once | 742,239 | 17,178 | 526 |
| new: a flood, in which one node is killed and one stopped | 864,836 | 23,481 | 535 |

In all, 57.1 million points were compared exactly, 15,185 were bounded and 1.65 million skipped for a write in flight. Queries were refused in the flood,
where a gateway was cut off from several nodes, and while everything stopped or restarted. Another 14,306 got no reply, around the times when
gateways were down. None of 37,776 requests behind `/-/ready` failed while members changed. New shapes were served within 11 s when calm, and within 60 s under faults.
Of the flood's own queries, which were not checked, 20,496 were answered, 5,334 refused, and 1,257 got no reply in the 30 s that their clients waited.

| other runs, each once | result |
|---|---|
| [the starved chaos run](faults.md#the-starved-run-at-0b2d2c5), seed 11 | passed all 44 faults. `add-node` was whole after 73 s, and `add-in-flurry` after 87 s. It missed the target for the summary share three times |
| `chaos --scale 0 --calm 5s --seed 4127`, every fault | passed, and missed the p99 target in `pause-node` |
| the six floods with `--memory 256`, on three nodes and on six | passed, with 260 MiB at most |
| the simulation, at 6001c48, since when only the brake has changed | passed 100,000 seeds of each random test |
| `TestFeaturesCrossed` and `TestGatewaysCrossed`, 200 crossings | passed |

### Findings before 2c5b6a6

1. **A gateway whose clock was behind stored a pair's samples twice, and dropped others.** At 9696558, with the clock behind for 135 s, the
   record had 39 changes of writer within a turn, and gaps of 33 and 39 s. The fault dated from 83f20ac. Earlier checks had a slow clock for only 8 s. Fixed in 72ed353.
2. **Some queries with a subquery broke promise 5,** and a relaxed test hid that. With the clock at the third miss, 3 of 120 random boards failed.
   Fixed in 60f973b and 55ee64a, after which 240 boards pass.
3. **The brake refused queries in rolling restarts, and with no fault,** when clusters shared cores: up to 560 in a run, nearly all at the small gateway. The starved run at 594c85a
   broke "no failed query" 374 times. Since 83c02f3 the brake refuses only after 30 s.
4. **The starved run broke "self-healing" at 594c85a and again at 6001c48.** An added node was not whole after 180 s, where 0b2d2c5 took 53 s.
   Since 5fac1c1 the brake needs 50 reads a second, and leaves warm-up more. That run sends under 20 queries a second to each gateway, so its pass says little about the brake under load.
5. **A waiting standby's 503 at times blamed a healthy node.** Fixed in 72ed353.

Lasting shortage of CPU still fails queries. At 6001c48 three of my clusters shared their cores with other work for minutes. Nothing was lost or wrong,
but they refused about 25,000 queries, a write took 19 s and a takeover 77 s. I did not repeat that at 2c5b6a6, where I ran fewer clusters to a core than in the first round.

### Does the new check bite?

| planted | what happened |
|---|---|
| 20 faults in a clean record, four of them for the new forms | each was noticed |
| an entry from another gateway ignores late writes | 55 wrong answers |
| a stopping node does not wait | 280 established panels left their summaries |

Not tested here: a real device's cache, distinct counts, `@`, retention, backup, TLS, a stop that waits its full five minutes, and anything near full load.

### Tests that were changed after 9879a68

Three had become looser, and are tight again.

| test | verdict |
|---|---|
| `TestEveryFormGetsSummaries` (c66fbec) | **Was looser:** a random query's clock began at its sixth miss, which hid finding 2. It begins at the third again. A clock for each leaf is right, since data can change a query's leaves |
| the check of a run in parts (be9b879) | The old one was wrong, since it blamed right answers once writes lagged by 30 s. But the new one **was looser:** it learned progress from the store, so a store that showed writes late only made it skip steps. Since a25fc5c each part reads back its own |
| `TestRawSamplesObeyThePlanVersionToo` | Not edited, but **emptied** by bb0c324: it passed with `judgeRaw` switched off. Since cb415c6 it fails then |
| `TestFeaturesCrossed` judges in stages (35f9802) | Right. Each leaf must agree to twelve digits, and Prometheus' engine must make our answer from our leaves. Such answers count against the 2% that may go unjudged |
| its new panels, gateway and helpers (ef93129 and later), and `TestGatewaysCrossed` | They only add |
| `TestAnExactQuantileNeedsRoomForItsRepliesOnlyOnce` (70acc3f) | Right. It demands the answer where it demanded 422, and no queueing with enough memory |
| `TestLeaves`, `TestGrids`, `TestExplain`, `TestAParameterThatHoldsStillIsLeftToTheShards` (bb0c324) | They follow the design, and are as exact |
| `TestALostSampleFailsEveryCaseThatReadsIt` (cf90a4b) | Right. The old one lost no sample of one case at some times of day. The share lost and the assertions are the same |
| `TestTheFleetIsListedWithNoController` (594c85a) | Right. The old one raced with nodes that were still applying. It now allows the second that the docs allow |
| `TestItTakesBothSlowWritesAndBusyCores` (5fac1c1) | It follows the design, which now holds the brake for 30 s and not for good. A new test checks the release |
| the brake's other tests (83c02f3, 5fac1c1) | They sit out the grace or supply reads first. No assertion is weaker |
| the tests of layers, change marks, pairs, the page and the planner's world; chaos' judge; the half push | As strict or stricter |
| the benchmark's shared decoders, its deal of faults, and the soak's new rows | Same behaviour, by reading |

# The third check

The third checker wrote this part. At 0b2d2c5 no acknowledged sample was lost, no answer was wrong and nothing crashed, through 27 power cuts of every member at
once. Up to six clusters shared eight cores. One documented time was untrue: a pair's takeover could take longer than 30 s. That was fixed in 856a3ca.

## The check at 0b2d2c5

I listed the promises afresh from the pages on guarantees, limits, replication, pairs, operations and the API. [The earlier list](#the-promises) and
[method](#method) still held, and these were missing:

| promise | checked by |
|---|---|
| Summaries that share upkeep and backfill give the same answer | 14 wide queries on each of two metrics of 768 series, born in bunches, with the same window and different filters, groupings and spans. Series end, with or without a stale marker, and come back after 24 to 332 s. Some send their newest sample first and their backlog after it |
| A stopping gateway fails `/-/ready` and serves for 5 s more | a poll every 250 ms; each request sent within 4.5 s of the last poll that passed gets a reply |
| Nothing fails in a rolling restart, or when a node is added or decommissioned | every request to a gateway that had passed `/-/ready` in the last 4.5 s succeeds |
| Writes go round a broken link | nothing fails while links between gateways and nodes break both ways, one way, or on and off |
| A pair's takeover loses only the rest of a turn, and takes 30 s; a writer that is back within 30 s stays | no gap over 11 s between stored samples; no wait over 40 s while calm; a third pair whose replicas fall silent for 15 s |
| OTLP's 200 acknowledges all but what `partial_success` counts | a gauge that is read back, sent at times with a delta sum |

Runs in network namespaces and the one with default checkpoints had two gateways. The others had three, the number at which primaries gather frames.

| run | faults | samples acknowledged | answers checked | queries refused |
|---|---|---|---|---|
| scripted | as at 75c7198, and the gateways restart too | 2,064,115 | 52,157 | 925 |
| random | as at 75c7198 | 904,229 | 23,483 | 0 |
| partitions | the same | 1,252,274 | 31,471 | 868 |
| clocks and disks | the same | 1,104,571 | 29,051 | 0 |
| broken links | links from gateways to nodes, then with a node killed, paused or emptied meanwhile | 998,803 | 26,548 | 0 |
| changing members | all eleven restart in turn, a node is added, one is decommissioned, two restarts with 100 ms an fsync | 786,235 | 20,912 | 0 |
| power, checkpoints every 8 s | 7 cuts of all, and 5 of a node or of controllers | 1,010,528 | 21,849 | 0 |
| power, each fsync 15 ms late | 8 and 5 | 872,637 | 21,472 | 0 |
| power, default checkpoints | 4 and 2 | 1,932,245 | 51,530 | 0 |
| power, 16 shards, steady scrapes | 8 and 6 | 1,282,477 | 37,765 | 0 |

In all, 24.8 million points were compared exactly, 3.6 million of them for the new wide queries. 8,314 were bounded and 176,470 skipped for a write in
flight. Queries were refused only where a gateway was cut off from several nodes, and when everything restarted with one node on an old disk and another down.
Another 7,698 got no reply from a gateway that was down.
New shapes were served within 11 s when calm, and within 60 s under faults. While members changed, none of 26,754 requests behind
`/-/ready` failed. A broken link cost a write 2.2 s at most, which closes finding 5 below. The pairs changed writer 56 times, with gaps of 6 s at most.

**The finding.** A standby's 30 s are counted in each gateway's memory, and a request waits there for 15 s. With retries in round robin over three
gateways, a takeover took 46 s with no fault. In a trial with a rolling restart it took 77 s. In two of the power runs no gateway lived long enough for any takeover, so
those runs say nothing about it. The standby keeps its samples meanwhile. I found this in a trial before the freeze. It was not fixed in that round.

Other runs at 0b2d2c5:

- [The simulation](simulation.md) passed 100,000 seeds of each of its two random tests.
- `TestFeaturesCrossed` with 400 crossings **fails at seed 174,** and passes the other 399, with 279,947 answers. I printed the values behind it.
  At two steps with the same samples, `predict_linear` gives 37.70564217857143 twice, and Prometheus gives …144 and …153. `count_values` then makes one series
  where Prometheus makes two. That is rounding, which the promise allows. I left the test as it is.
- [The starved chaos run](faults.md#the-starved-run-at-0b2d2c5) passed.

### Does it still bite?

| planted | what happened |
|---|---|
| 16 faults in a clean record | each was noticed. The stale read at first was not, probably since no write happened to be in flight for the queries that it picked. It now picks ones that always have some |
| a value that is shared between summaries is changed when it is taken | 1,055 wrong answers, so the load reaches the sharing |
| shared values are kept after a rewrite or an append | **not noticed** in 130 s. It probably takes a write in the middle of one visit |
| the fix of 57f75ee, for a backlog that is repaired before its series is seen again, is taken out | **not noticed** in 130 s |

So the record does not see narrow races inside a node. Those rest on the summaries' own tests.

I corrected the new check of gaps once, in the trial: it took samples that a standby still held at the end of a run for lost ones.

Not tested: separate machines, a real device's cache, distinct counts, retention, backup, the limits, overload, TLS, flipped bits, replies of many megabytes,
and anything near full load. A run had 24,000 to 35,000 series.

### Tests that were changed after cae0bef, and three earlier edits

None is looser, so I changed none.

| test | verdict |
|---|---|
| chaos' check of epochs in a flood, and `TestAMoveIsNoFailover` (d2de8c4) | The old one was wrong: balancing may change a primary and change it back. The new one excuses only shards whose placement changed, and the views that a settling shard was owed. A failure cannot hide there: balancing skips a shard with a member that is down, and the nodes' count of failovers must still not rise |
| `TestLongWorkFollowsWhatIsSpare` (9ac7b45, 5f3a9b3) | Outdated, since the floor that it asserted is gone. It now asserts the new rule's rates to 5%, which is as tight, and a late scan too |
| the tests of columns, memos, early folding and layers, the host's rig, and the fakes of `Start` | New arguments, names or cases. No assertion is weaker |
| e16c206 | Right, and stricter. The recovery tests compare whole epochs, and `setView` still asserts the count of views |
| `oracle.Queryable` gives only the range of the select hints | Right. Prometheus' own storage trims in that way |
| the hooks in the engine's `world_test.go` | They only add: a count of ticks, a lock for replacing a shard, and histograms |
| `TestRawSamplesObeyThePlanVersionToo` | It still reaches the raw path, because settled parameters of another plan version fall back to it. It fails if the raw samples' version is ignored, and also if the parameters' is |

# The first two checks

The second checker wrote the rest of this page, at 75c7198. There too no acknowledged sample was lost, no answer was wrong and nothing crashed,
through 24 power cuts of every member. Separate machines were requested three times, and none could be started.

## The promises

The list was compared again with [the guarantees](../docs/guarantees.md) and [pairs](../docs/pairs.md). The last four rows are new.

| promise | checked by |
|---|---|
| Durable | every answer holds each sample acknowledged before it was asked; a last raw read of everything |
| Whole | a summary's stated coverage includes the range, and its values are right; it is not newer than the answer's version; ids are not reused; `exact=true` uses no summary or cache |
| Versioned | headers and body agree; no member's version falls, in `/api/v1/cluster` or in its own `/metrics` |
| Uninterrupted | nothing fails while there is no fault, although the plan changes about every 10 s |
| Adaptive | a new shape is served within 60 s of its third miss |
| Same answer | Prometheus' engine over the acknowledged samples, to 10⁻¹¹ |
| A resend counts once; a conflict gets 400, the first value stays, and the request's other samples are kept | the same comparison; a conflict never gets 204 |
| A refusal is 503 with `Retry-After` | every failed request |
| A fault costs time, never a right answer; old and empty disks catch up; controllers are not on the data path | all the above, under faults |
| Remote write 2.0 stores the same, and says how much | half of all writes use it; its counts of written samples must be exact |
| Histograms, joins, and selectors that ask fewer shards give the same answer | native and classic histograms, joins with an info metric, and selectors on `job` and `instance` |
| A sketch keeps its stated bound, and `exact=true` has none | a quantile over 700 series |
| Of a pair, 204 is stored, 202 is not, and a turn has one writer | two pairs whose replicas fall silent in turn |

## Method

32 writers send about 4,400 samples a second: counters with resets, gauges whose series end with stale markers, and late,
shuffled, resent and conflicting samples. About 120 queries a second go through two gateways, with a new shape every 6 s and
a read after each write. In one metric every sample is a distinct power of two, so a sum spells out which samples it saw,
even with writes in flight. Other points with a write in flight are bounded where the query is monotonic, and else skipped.

The cluster had three controllers, two gateways and five nodes, each node in its own zone, with a secret and tokens.
Partitions dropped packets between network namespaces. Clocks and fsync delays came from a build with a patched `time.Now`
and `File.Sync`.

For a power cut, each member's data is on an ext4 image of its own, in memory, mounted with `data=writeback,noauto_da_alloc,commit=600`.
The processes are stopped, the filesystem is shut down with nothing flushed, and they are killed and started again on what is left.

### Does the check bite?

| planted | what happened |
|---|---|
| 13 faults in a clean record, such as lost, doubled and stale samples, short coverage and a falling version | each was noticed |
| a file with 40 KiB synced and 40 KiB not, and a new file, then a cut | only the synced half remained |
| no fsync of the log, then a cut of every member | lost samples, and 1,453 wrong answers |
| no fsync of segment files, then the same | the cluster refused every request, and was not ready after three minutes |
| a step that a summary folded early is never checked again | 738 wrong answers in the steady load, so that load reaches early folding |

## Results at 75c7198

| run | faults | samples acknowledged | answers checked | queries refused |
|---|---|---|---|---|
| scripted | kills, pauses, old and empty disks, all killed at once, no controllers for 33 s, a lost node, a rolling restart | 1,757,004 | 44,267 | 1,021 |
| random | overlapping kills, pauses, old and empty disks | 848,774 | 21,775 | 0 |
| partitions | two-way, one-way, single links, a gateway with a minority, the leader cut off | 1,165,244 | 28,912 | 844 |
| clocks and disks | 20 days ahead and 3 behind on a node, a gateway and the leader; a node 400 days ahead; slow fsync; full disks; all killed and one node gone | 1,036,434 | 27,267 | 0 |
| power, checkpoints every 8 s | 8 cuts of all, and 5 of a node or of controllers | 962,152 | 21,915 | 0 |
| power, each fsync 15 ms late | 6 and 2 | 770,920 | 17,541 | 0 |
| power, default checkpoints, from 325 s on | 4 and 2 | 1,815,380 | 48,265 | 0 |
| power, 16 shards, steady scrapes with samples off the beat | 6 and 5 | 1,179,248 | 32,625 | 0 |

Some cuts came during the start after another cut, some just after one disk had failed under its node, and after some a node came
back empty. Nodes were writing checkpoints and deleting log segments in every power run. After a cut of all, the gateways were ready
within 14 s.

In all, 17.0 million points were compared exactly, 8,814 were bounded and 59,725 skipped. 547 answers stated an error bound, and the
pairs changed writer 62 times. Queries were refused only in partitions that cut a gateway off from several nodes, and when everything
restarted with one node on an old disk and another down. Another 7,452 got no reply, around the times when gateways were down. New shapes
were served within 10 s when calm, and within 60 s under faults.

Earlier runs found no loss or wrong answer either: five at 1c5646d and 51eb78b with 5.5 million samples, and others at fe5ed7e, 7ddf416,
9bc0b91 and 02ce5c7, each of which had a run with power cuts.

## Findings

1. **`/api/v1/cluster` showed plan versions going back,** for a restarted controller and during a change of leader. Fixed in 51eb78b.
2. **A gateway whose clock was behind rejected good samples with 400,** which Prometheus does not retry. Fixed in 975a953. No write fails now.
3. **Reads of a summary stalled for up to 15 s, and the summary share fell from 76% to 30%.** It showed while three disks were full, but
   full disks alone gave a p99 of 34 ms. We then blamed a clock that had been 400 days ahead, also wrongly. Stacks showed the cause: two
   minutes earlier another node's clock had been put right from three days behind. Its upkeep was still folding those days, under the
   summary's lock, and the full disk took away the other warm replica. Fixed in eb5cdc3. The share now stays at 74% or more with the disks full.
4. **A leader that reached only the other controllers kept leading,** so nothing failed over. Fixed in 975a953. Writes now resume in 3.2 s.
5. **One broken link between a gateway and a node stalls that gateway's writes** until it heals. Reads go on. It is still so, and the
   guarantees say it.

The author of 4e852dc reports that data folders from before it open and give wrong answers, since placement changed. I did not run that. Since 85114ba a member refuses such a folder.
Once anyone keeps a folder, such a change must raise a format version.

## Not tested

- Separate machines, and a real device's cache: torn sectors, reordered writes or a flush that lies.
- Probably a missing fsync of a directory, since on ext4 any fsync commits the whole journal.
- OTLP, distinct counts, sketches over long windows, retention, backup, limits, overload, TLS on the HTTP API, and refusal of strangers.
- Adding or decommissioning a node, a zone of several nodes, flipped bits, and ten minutes without controllers. The project's own tests cover these.
- Anything near full load. A run had 22,000 to 33,000 series.

## Tests that their authors changed

Where the earlier form was never committed, I judged the present one against the promise.

| test | verdict |
|---|---|
| `TestForkedMemberRejoinsAtALaterVersion`, for `TestMemberRefusesAForkAndKeepsItsMap` | Right, and as strict. The system learned to heal. The same fault still may not give the member another history at or below its version |
| `TestYoungSummary`, with one more write | Right. A summary that saw every series born does hold their past. All three cases fail if a node claims coverage that it lacks |
| `TestPromiseVersioned`, NaN for 0 | Right, and stricter: 0 now fails |
| `TestUpBringsBackDataAndPlan`, which waits for the member list | Right. No promise times that list, every listed process must now be alive, and the checks of data and plan are as before. Its largest case passed 24 times of 24 under load |
| `TestStrangersCannotJoin`, end to end | Right. No secret, a wrong secret and another cluster's data all stay out |
| `TestABudgetThatIsTooSmall` | **Was looser:** it waited until nodes were within budget, so no overshoot could fail it. 7ba5471 changed the system, and the test now checks after every query and that the plan settles. Right. Its useful shape still comes first; the planner's own test has the other order |
| the store's damage and random tests, which ignore `Stats.Skipped` | Right, and as strict. The field is new, and feeds only the count of samples read |
| 923710d, in which chaos tells a move from a false failover | Right, but **a little looser:** it misses a false failover on a shard that also moves. Shards that stay still show it |
| `TestASharedRoundObeysTheReadRule` (fe5ed7e) | Right, and as strict. It passed 100 times, and fails if the rule ignores the shards' versions. Neither form noticed a shared round that dropped its evidence; one more line now does |
| `TestTheCacheOutlivesTheExactPathButNotItsSummary` (2c223d1) | Right. It follows a change of design, and the tests of a young summary through the cache are untouched |
| the storm's flood on its own connections (e3cc62a) | Right. No rate, limit or target changed |

I found no other fault test loosened up to 75c7198. The first checker judged two more:

- `TestZoneIsLostAndComesBack`, from 1.7 to 22/12.8: right, and as strict as can be. One zone has three of the 15 nodes and must
  hold 64 replicas, so one node holds 22, against a mean of 12.8. That is 1.719, so 1.7 was impossible, and 23 would fail.
  The old limit was never committed, so I could judge only the number.
- The fake node in `read/gather`, which skips its timer for a zero delay (dd5388a): right, and as strict. No assertion or delay
  changed. An instant call on a cancelled context now always answers, where it used to answer or fail at random. Paused and slow
  nodes still honor cancellation. The package passed five times under the race detector.

# The check at df26acd

Summaries, the store's reads, the scheduler, catch-up and pairs had been rewritten since 0.1.0. I wrote none of that, and my recorder shares no code with the
product or its benchmark. Its oracle is Prometheus' engine.

**At df26acd no acknowledged sample was lost, no answer was wrong, no plan version fell and nothing crashed.** One gap in promise 5 remains, under repeated elections.
Before that commit the check found wrong answers, which were fixed. See [the findings](#findings-since-010).

## What is promised, and how it was checked

| promise | checked by |
|---|---|
| Durable | each answer holds what was acknowledged before it was asked; a last raw read of everything |
| Same answer, from summaries, the cache and `exact=true` | every answer against the engine, to 10⁻⁹, and raw samples exactly. A sketch gets its stated bound; an instant or `exact=true` may have none |
| Whole | the same, and a summary's stated coverage includes the range |
| Versioned | headers and body agree; no member's version falls in `/api/v1/cluster`, read each second at any gateway |
| Uninterrupted, adaptive | with no fault nothing fails, and a shape is served within 60 s and one refresh of its third miss |
| Refusals | 503, `Retry-After` and a hint in the text; a conflict gets 400 and its request's other samples stay; 2.0 counts what it wrote |
| `series` | lists every series with a sample in the range, and none that was never sent |
| Pairs | 204 is stored; a sample that got 202 has another within an interval; no two are under half an interval apart |
| Deletion, retention | deleted samples are in no later answer, and others written in their place are; all within retention stays while the floor moves |
| Data and backups of 0.1.0 open whole | the record goes on through the upgrade, and is read back from a restored backup |
| Right by default | 16 fixed cases, each on both paths where it is a query: quantiles of equal values, at 1 and at an instant; `deriv`, `stddev` and the sign of zero; two OTLP hosts and a point with no time; a new token; the series limit. And `--retention 6m` on a restart deletes nothing |
| Overload, self-healing, machines that fail badly | `tidemark-bench chaos` |

## The recorder

It loads 26 hours of history with churn, and then sends about 2,000 samples and 55 queries a second through three gateways. The series of a scrape share a timestamp, and some miss it.
Sources are late, shuffled, ahead of the clock or on the steps, and some scrapes come hours late. Series reset, end with or without a stale marker, and return.
There are classic and native histograms, joins, `topk`, subqueries, windows of up to 25 hours, and quantiles over 3,000 or 9,000 series.

Writes come in rounds, and most queries follow a round's last acknowledgement. So 93% of answers had no write in flight, and were checked up to the live edge.
In the others, a point that such a write reaches is bounded if the query allows it, and else skipped.

It ran on one machine, four clusters at a time, with their data in memory and a checkpoint every 20 s. So its times measure no speed.

| run | faults | samples acknowledged | answers checked | refused | no reply |
|---|---|---|---|---|---|
| calm | none; deletions | 3,457,040 | 10,357 | 0 | 0 |
| nodes | kills, pauses, clean stops, old and empty disks, two nodes, everything; deletions | 3,633,638 | 15,155 | 2 | 77 |
| members | controllers and gateways killed, paused and on old disks; an empty controller; a node added and one removed; a backup restored | 2,807,379 | 11,310 | 0 | 107 |
| one hot shard on 12 nodes | its holders fail; views reached 7 members | 6,223,667 | 10,886 | 0 | 0 |
| 18 nodes, so with ticks | nodes and gateways fail, join and leave, beside the benchmark | 2,648,375 | 9,335 | 0 | 1 |
| 14 days of past, 27 million samples | absences, clean stops, old and empty disks, beside the benchmark | 2,678,536 | 8,317 | 0 | 0 |
| a retention of 6 minutes | the same kinds, and everything; deletions | 1,062,599 | 14,228 | 0 | 90 |
| upgrade from 0.1.0 | everything killed 3 s after it, then node faults; the old build's backup restored | 2,642,458 | 4,629 | 0 | 0 |

Of 84,217 answers 62,018 came from summaries, 8,414 had cached steps and 10 stated an error bound. 78.2 million points were equal, 3,457 bounded and 425,726 skipped,
most of those for reaching past retention. Requests got no reply only in runs that killed gateways. The members that lived to the end had used 429 patches,
153 joins on the shards and 4,815 saved summaries. The benchmark's own check found no difference in 568 answers.

| `chaos --scale 0 --calm 5s --seed 7`, each once | result |
|---|---|
| all 44 faults, on disk | kept every promise, and missed no target |
| the eight that come only when named | the same; the longest write took 3.2 s |
| the six floods, with `--memory 256` | kept every promise, with 305 MiB at most |

569d6d7 then changed deletion. I repeated the three runs that delete on it: 8.1 million samples, 40,688 answers and 25 deletions, with no violation.
None of those deletions was sent twice or met a pair, so they did not reach that commit's two new cases.

## Findings since 0.1.0

1. **Summaries left out the new samples of a series that had ended and went on,** with no fault. c8a55a3 gave the store a short path for the usual append, which did not tell
   the summaries. The summaries' random histories missed it, since they never wrote by reference. Fixed in dc794aa, where they do.
2. **`flood-series` failed on the new, right 400,** and so the five floods after it did not run. Behind it a flood of queries took a node of 256 MiB to 2,640 MiB. Fixed in b0f6a9c and 9494ce0.
3. **Repeated elections keep a slow panel from its summary. Not fixed.** With 13 leaders in five minutes, six shapes took 94 to 168 s, and three that refreshed every 24 s had none after four minutes.
   Probably each leader counts misses afresh. The answers were right. The other runs had no such shape.
4. **A victim of chaos may hold none of the ledger.** After its zone's other node had been away and come back, one node had 552 shards and none of the 512 series, so `stutter-node`
   delayed no write. `cut-node` and `lose-node` in the full run probably met the same. Three more `stutter-node` faults, on a new cluster, held writes for 1.9 to 3.1 s.
5. An earlier full run reported two members that ended by themselves, of SIGHUP. **That came from the shell that had started it.** A background run whose shell exits during `pause-node` loses
   the paused member in the same way, and runs under `nohup` or `setsid` do not.

I corrected the recorder twice in rehearsal. It judged an answer of 0.1.0, which had the old wrong sign of zero. And it deleted at the very instant of one panel's every refresh,
so that panel always met a summary that was warming up again.

## Does this check bite?

| planted | what happened |
|---|---|
| four samples left out of writes | all four were reported |
| queries dated three seconds early | 9 wrong answers |
| summaries ignore samples that come out of order | 70 wrong answers |
| a patch misses half of the late series | 7 wrong answers |
| saved summaries ignore what was written after the stop | **not noticed,** in three runs with ever more late samples. That rests on `TestHistoriesCatchSavedStepsThatIgnoreLaterWrites` |

Not tested by the recorder: power cuts, partitions, wrong clocks, a real disk, ranges in slices, TLS, import, the time and bytes of catch-up after ten minutes, and anything near full load.

## Tests that were changed after 0.1.0

The tests of the six promises and of the three named failures in `e2e` are unchanged. The benchmark is no easier: its queries, rates and limits are the same, and its epochs are harder.

| test | verdict |
|---|---|
| `TestACrashLoopHoldsWritesBriefly` | **Its limit was raised after it failed,** from 4.5 to 5 s, before its first commit. 5 s is the target, and the worst case takes 4.8 s, so little slack is left. [Since mended](catch-up.md#a-node-that-only-flickers): 3.7 s, under 4.5 again |
| `TestAStutteringNodeHoldsWritesOnce` | Raised likewise, to 4 s in all. That is still under the target; the worst case takes 3.3 s, sometimes in two waits. The bound is now 3.5 s |
| `TestCopiesThatOutlastTheLogConverge` | **Was looser:** after a failure the simulated log kept 150 entries. Keeping some is right, as nodes do, but 30 are enough, and c888f77 has that |
| `TestATypicalMixTakesAboutOneAndAHalfBytesASample` | **Looser,** from 1.5 to 1.55 bytes, in the commit that made single values readable. Its message does not say so |
| `TestRacingReplicasStoreEachScrapeOnce` | **A little looser:** the replicas no longer send from opposite ends, and the first scrape is excused. That follows the choice for each series. A second test now has the opposite ends, but [one assertion is not restored](pairs.md) |
| `TestInstantsStayRightWhileTheirSamplesChange`, and the removed `TestAnInstantReadsOnlyTheEndOfALongWindow` | Their mechanism is gone. The comparison of values is the same |
| the flood's allowed replies (b0f6a9c) | Right, and stricter: 400 only for writes and with the limit named, 422 only for queries, and no 413 |
| `TestSeriesLimitSparesOtherSendersKnownSeries`, `TestEntriesAreVettedBeforeTheyAreLogged` | Right. They assert the new refusal, and the first asserts more |
| `TestABadImportLeavesTheOldCopy` | Right. The same four kinds of damage. The case of a path in a file's name went with the call that took names |
| the simulation in `plan/adopt` | Stricter: power cuts, a second old disk and two more planted bugs. Two seeds in three now restart the other members less often |
| the tests of the brake and the gate | Replaced by `sched`'s floods, which bound the p99 of established panels and of rules. A read from a summary can now be refused under overload, by design |
| `TestAStormsExcessIsRefusedAndNobodyElse` | Its dashboard asks once more to be established, and the gateway has a set memory. The assertions are the same |
| the other tests of summaries and the store | As strict, or stricter. `TestPreparedStepsEqualPrometheus` has fewer series |

# The check at 722b275

A sixth checker, who wrote none of Tidemark, extended the recorder above and checked what had changed since 4cd3963.

**At 722b275 no acknowledged sample was lost, no answer was wrong, no plan version fell and nothing crashed. One promise of the docs was broken:**
a pair's standby did not always [fill a hole](#findings-since-4cd3963). e74c027 fixed that, and **had only short runs, not the whole check.** The last check's gap in promise 5, under repeated elections, is closed.

## What is new in the record

[The list above](#what-is-promised-and-how-it-was-checked) still holds. These come on top.

| promise | checked by |
|---|---|
| A query that skips shards on a hint misses nothing | Clients write a new pod, a second job or instance of a known one, or an instance that only an address's dots match. Some samples are hours old, some requests hang up or get 400. On the acknowledgement they ask two gateways |
| Old steps in a file are right | queries that no cache has, over old panes, while late samples reach them; bits flipped throughout that file, on one node and on all |
| A refresh that keeps late steps, or runs at its home, is right | panels of 1,500 to 4,500 groups, with late sources and single late series; gateways paused and killed; clients that hang up |
| So are shared scans, and what is finished on the nodes | five panels of one expression at once, while writes arrive; `topk`, `quantile` and `histogram_quantile` by pod and instance, with some pods under two instances |
| The store's new forms; `rate`, `increase` and `deriv` to the last bit | counters of hundredths, of summed thousandths, idle, mostly zero and past 2⁵³, at the live edge and over 24 hours |
| A target of a pair has one writer | three pairs that stop, stall, miss scrapes or lose a target; a target's buckets have the same scrapes; summaries agree with the exact path |
| OTLP streams stay apart | two scopes, two versions and two equal resources race for a new series every 20 s; each point is stored once, and no series mixes streams |
| Adaptive | new shapes refreshed every 4 to 62 s. A miss over 60 s after the third is a violation under elections, rolling restarts and no fault, and is explained elsewhere |

In `cuts`, `pods` and `zones` each member has a network namespace, and packets vanish silently, one way or both. So the recorder now covers partitions.

## Rounds

| commit | what ran | answers checked | result |
|---|---|---|---|
| d4cf336 | six runs of the old recorder; all 44 faults of `chaos` | 60,729 | clean |
| b4bed5d, f5211cc | nine runs | 167,560 | clean |
| 9ed410c | `wide` | 14,830 | finding 1 |
| 4ae73f2, 0623b69 | `chaos` with named faults, floods and long history; the fixed cases; four runs | 71,048 | clean |
| bb3f16f, the freeze | the whole check | 291,004 | clean |
| d48c4c2 | seven runs and three of `chaos`; stopped when more fixes came | 124,452 | clean |
| 722b275 | the whole check, below | 285,156 | finding 2 |
| e74c027 | `calm`, `nodes`, `cuts` and `pods`, for 140 s each; the cases of finding 2 | 46,099 | clean |

It ran on two machines of eight cores, up to five clusters at a time on each, on real disks. So its times measure no speed. Each run of the recorder has a new seed, and none that failed was repeated on its commit.

| run | faults | samples acknowledged | answers checked | refused | no reply | latest miss after a third, s |
|---|---|---|---|---|---|---|
| `calm` | none; deletions | 4,148,109 | 16,021 | 0 | 0 | 17 |
| `nodes` | as in the last check | 4,329,634 | 22,872 | 0 | 444 | 71 |
| `members` | as in the last check | 3,447,718 | 18,412 | 0 | 170 | 159 |
| `hot` | one shard on 12 nodes; its holders fail | 7,754,878 | 17,139 | 0 | 0 | 8 |
| `ticks` | 18 nodes fail, join and leave, beside the benchmark | 3,340,616 | 14,230 | 0 | 3 | 11 |
| `past` | 14 days, 27 million samples; absences, old and empty disks | 3,220,027 | 12,862 | 0 | 0 | 12 |
| `retention` | 6 minutes; deletions | 1,331,013 | 22,511 | 0 | 305 | 124 |
| `pods` | 13 nodes; shard 0's holders are killed, paused, cut off, emptied and moved | 1,618,635 | 26,560 | 25 | 187 | 72 |
| `zones` | a hot shard with readers in three zones; a zone is killed, paused or cut off; nodes join and leave while others are killed | 8,491,235 | 20,589 | 13 | 0 | 33 |
| `cuts` | nodes, zones, gateways and single links, one way or both; deletions | 4,471,167 | 24,861 | 71 | 0 | 47 |
| `clean` | clean stops, kills during them, an old disk after one; flipped bits in the file of steps | 3,493,713 | 20,844 | 0 | 0 | 49 |
| `wide` | gateways paused and killed, under 3,300 pods | 5,833,847 | 14,517 | 0 | 8 | 9 |
| `elections` | 14 leaders killed and more paused, in five minutes | 1,645,207 | 20,875 | 0 | 0 | 8 |
| `rolling` | every member in turn, again and again | 1,637,466 | 18,777 | 0 | 11 | 23 |
| `upgrade` | from 0.1.0, with everything killed 0.03 to 1.5 s into each of the first five starts; the old backup restored | 3,208,660 | 6,736 | 0 | 226 | 32 |
| `upgrade12` | from 0.1.0 on 12 nodes, so with hints | 3,148,219 | 7,350 | 0 | 15 | 15 |

Of the answers, 194,704 came from summaries, 17,290 had cached steps, 63,750 were about a pod or an address just written, and 13,919 were compared bit for bit. 298 million points were equal,
29,578 bounded and 1.7 million skipped. The recorder left out 1,237 queries while it or the cluster was behind. The members that lived to the end had used 7,282 hints that held and 2,706 that did not,
2,385 patches, 112 refreshes at a home and 483,019 series of shared scans. The benchmark's own check found no difference in 558 answers, and the 16 fixed cases passed.

Every refusal came while a gateway was cut off with one node. Requests got no reply only in runs that stopped gateways. All 30 shapes that took over 60 s met finding 4.
In `elections` and `rolling` no established panel left its summary. In earlier rounds two more shapes were slow, because the nodes that kept their summaries were down or had just restarted.

| `chaos --calm 5s --seed 7`, each once | result |
|---|---|
| all 44 faults; the ten named ones; the six floods with `--memory 256` | kept every promise. The floods took 275 MiB at most |
| `crash-loop` and `stutter-node`, twice each | the same; the longest write took 3.2 s |
| 14 days and 72 million samples: `long-reads`, `long-summaries`, `absent-and-restart`, `flip-block` | the same. After two minutes away a node received 72 MiB, the others 46 each meanwhile, and the cluster was whole in 40 s |

## Findings since 4cd3963

1. **A long result with native histograms was cut off, every time.** 9ed410c encoded parts on several cores, and a part that passed 128 KiB was sent to a reply with no connection.
   The handler panicked after a 200. It was on main for 15 minutes. Fixed in 0623b69, and such queries are now among the panels.
2. **A standby did not always fill a hole.** Each scrape that the writer missed raised the estimate of the interval by half (`measure` in `store/pair`, as at 4cd3963).
   After two close misses a hole no longer looked like one. One pair had no sample for 6.7 s at an interval of 2 s, though the standby had sent three. Those got 202, so promise 1 holds.
   It needed no fault: at 2 s, a writer that missed scrapes 20, 22, 24 and 25 left a gap of three intervals. At 15 s it took a late standby too, and the gap was 2.35.
   Fixed in e74c027, where my eight cases leave 1.35 at most. The recorder had met it once in over 40 runs, so its clean runs since say only that the fix broke nothing that they check.
3. **A gateway told a join's series apart by 64 bits,** where Prometheus compares labels. I saw it in a test that had lost its case of a collision. Fixed in 744cc60, and for joins on the shards in 17522e3.
4. **Killing every process loses the misses so far,** so a slow panel needs three more. That is a [known gap](../docs/summaries.md).
5. `crash-loop` and `stutter-node` again held no write when they came after the absences, since their victims held none of the ledger. So they also ran on a new cluster.

## Planted bugs

| planted | what happened |
|---|---|
| a hint always holds | 917 wrong answers in 60 s |
| a refresh leaves out half of the late groups | 1 wrong answer in 90 s. I added single late series, and then there were 18 |
| the file of steps has no checksum | all three nodes crashed on the flipped bits |

Not covered: power cuts, wrong clocks, TLS, import, ranges in slices, the three named failures, catch-up after ten minutes or of a 3 GB shard, separate machines, and anything near full load.
No metric shows whether a read was finished on the nodes, or taken from the ends of its window, so I know only that the queries were of the stated kinds and sizes.

## Tests that were changed after 4cd3963

The tests of the six promises and of the three named failures are unchanged. The benchmark is no easier: its world, queries, rates, limits and check are the same.
`chaos` has four more faults, and longer absences.

| test | verdict |
|---|---|
| `TestTheMostUsefulWinAFullBudget`, `TestNoElectionOrGatewayRestartResetsAnAge` | **Looser.** Their newcomer asks every 5 or 6 s, not each second, and the old forms fail. That follows [a weaker minimum life](planner.md), which a new test requires |
| `TestACheapShapeDoesNotWaitOutALargeOnesMinimumLife` | **Looser,** from 85 to 80% of the budget, and the old form fails. It is meant, and a new test pins 82 and 85 |
| `TestUnusedSummariesGoWhenANodeHasNoRoomForOneInUse`, `TestABudgetThatIsTooSmall`, `TestBudgetCostsCoverage` | Their workloads changed after they failed, so that the budget is full again. The assertions are the same |
| `TestIndexEqualsAMap` | **Was looser:** finding 3. The collision is back, in `column` |
| `TestPatchedRefreshesEqualPrometheus` | It no longer requires a repeated patch at the gateway. That mechanism has moved to the nodes, which have `TestAWindowEqualsAWholeRead`. The comparison of values is the same |
| the pacer's two tests | Rewritten for a new rule, with a tolerance of 5% for one of a percentage point, and a tenth of the rate in the case "small and busy". **A little looser** |
| `TestPreparedStepsEqualPrometheus`, `TestAReadJustAfterAStepEvaluatesFewSteadyMembers` | Right. They use functions that are still prepared, and the first checks the others too |
| `TestImportGivesWhatPrometheusWouldRead`, the OTLP tests | Right. They assert new behavior, and as exactly |
| `TestWhatLiesWholeOnANodeIsFinishedThere` | New, and then made to wait until every replica is warm. Its assertions are the same |
| f7683ea, `TestProbesOfALargeFleetShareAnAnswer`, `TestOneOfManyGatewaysKeepsItsResultsLonger` | As strict. They no longer share cores with other tests, or write to a live map |
| two tests of listing labels by hashes | Added and removed with their mechanism |
| the crash loop (4.5 s), the stutter (3.5 s), 1.5 bytes a sample, both floods of `sched`, the loss of a node under elections, `rate` with no tolerance | **Stricter.** The first three are the limits that the last check found loosened |

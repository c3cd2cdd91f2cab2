# The independent check

Two checkers who wrote none of Tidemark, one after the other, recorded clients while members failed, and checked the record against
each promise. The client and checker share no code with the product or its benchmark, and are kept outside the repository. The
second wrote this version of the page, and repeated the whole check on 75c7198, the commit at which the round's code was frozen.

**At 75c7198 no acknowledged sample was lost, no answer was wrong and nothing crashed,** through 24 power cuts of every member at
once and the other faults below. Of five earlier findings, four are fixed and one is a stated limit.

**It all ran on one shared machine.** Separate machines were requested three times and none could be started, so power cuts, clock
steps, slow disks and lost machines were imitated. Up to seven clusters shared eight cores, so the times here measure nothing about speed.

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

# The independent check

Someone who wrote none of Tidemark recorded clients while members failed, and checked the record against each promise. The
client and checker share no code with the product or its benchmark, and are kept outside the repository.

**No acknowledged sample was lost, no answer was wrong and nothing crashed.** There were five findings, listed below.

**It all ran on one shared machine.** Separate virtual machines were requested twice and none could be started. So real power
loss is unchecked: a killed process keeps its page cache, and a missing fsync would have passed. Real clock steps, a capped
disk and a destroyed machine were only imitated.

## The promises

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

Not checked: sketches, native histograms, remote write 2.0, OTLP, retention, limits, overload, and refusal of strangers.

## Method

32 writers send about 4,000 samples a second: counters with resets, gauges whose series end with stale markers, and late,
shuffled, resent and conflicting samples. About 100 queries a second go through two gateways, with a new shape every 6 s and
a read after each write. In one metric every sample is a distinct power of two, so a sum spells out which samples it saw,
even with writes in flight. Other points with a write in flight are bounded where the query is monotonic, and else skipped.

Thirteen faults were planted in a clean record, one at a time, and the checker noticed each. They included lost, doubled,
swapped and stale samples, short coverage, a falling version and a shape never served.

The cluster had three controllers, two gateways and five nodes, each node in its own zone, with a secret and tokens.
Partitions dropped packets between network namespaces. Clocks and fsync delays came from a build with a patched `time.Now`
and `File.Sync`.

| run | commit | faults | samples acknowledged | answers checked | queries refused |
|---|---|---|---|---|---|
| scripted | 1c5646d | kills, pauses, old disks (nodes, controllers, a gateway), empty disks, all killed at once, all controllers down for 32 s, a lost node, a rolling restart | 1,530,872 | 39,316 | 665 |
| random | 1c5646d | overlapping kills, pauses, old and empty disks | 1,280,878 | 33,197 | 0 |
| partitions | 51eb78b | two-way, one-way, single links, a gateway with a minority, the leader cut off | 1,010,705 | 24,621 | 681 |
| clocks and disks | 51eb78b | 20 days ahead and 3 behind on a node, a gateway and the leader; a node 400 days ahead; slow fsync; full disks; all killed and one node gone for good | 905,677 | 23,904 | 0 |
| random again | 51eb78b | the first half of the random run | 741,118 | 19,102 | 0 |

In all, 10.5 million points were compared exactly, 6,270 were bounded and 26,975 skipped. Queries were refused only in
partitions that cut a gateway off from several nodes, and when everything restarted with one node on an old disk and another
down. Another 237 went to a gateway that had been killed. New shapes were served within 10 s when calm, and within 60 s under faults.

## Findings

1. **`/api/v1/cluster` showed plan versions going back.** A restarted controller went from 17 to 4, and during a change of leader
   every member showed 0. Neither recurred at 51eb78b, which reports an unknown version as null. My checker at first read that
   as 0; corrected, it finds no zero in the clocks and disks run, the one record that I had kept.
2. **A gateway whose clock is behind rejects good samples with 400**, as being in the future. Prometheus does not retry a 400, so
   this wrong clock costs data, not time. It happened to 41 writes in 8 s.
3. **Summary reads stalled under some faults, while `exact=true` did not.** With full disks on a node, a controller and a gateway,
   p99 rose from under 0.1 s to between 3 and 7 s, and the summary share fell from 76% to 31%. It was 8 s when a node restarted
   400 days ahead, just after the other clock jumps. I blamed that node's clock, but a further run with only that fault showed
   no stall, so the cause is unknown.
4. **A leader that reaches only the other controllers keeps leading.** A node killed meanwhile was not failed over, and writes
   waited for the whole 18 s until the partition healed.
5. **One broken link between a gateway and a node stalls that gateway's writes** until it heals. Reads go on.

Findings 2 to 5 were open at 51eb78b. Fixes for 2 and 4 came later and have not been through this check.

## Two changed tests

- `TestZoneIsLostAndComesBack`, from 1.7 to 22/12.8: right, and as strict as can be. One zone has three of the 15 nodes and must
  hold 64 replicas, so one node holds 22, against a mean of 12.8. That is 1.719, so 1.7 was impossible, and 23 would fail.
  The old limit was never committed, so I could judge only the number.
- The fake node in `read/gather`, which skips its timer for a zero delay (dd5388a): right, and as strict. No assertion or delay
  changed. An instant call on a cancelled context now always answers, where it used to answer or fail at random. Paused and slow
  nodes still honor cancellation. The package passed five times under the race detector.

# The independent check on separate machines

I wrote none of Tidemark and changed none of it. I recorded what clients sent and got back while separate virtual machines failed
under load, and checked the record against each promise. [Earlier checks](independent-check.md) had to imitate power cuts, clocks and lost machines.

**In three rounds no acknowledged sample was lost, no answer was wrong and nothing crashed.** The first round found two violations,
a version that went back in a controller's metrics and a pair that was stored twice. Both were fixed, and did not return.

## The promises

[The earlier lists](independent-check.md#the-promises) still held. From the pages on guarantees, limits, operations and pairs I took these:

| promise | checked by |
|---|---|
| Durable, also through a power cut of everything | each answer holds every sample acknowledged before it was asked; a last raw read of all series |
| Whole, and the same answer | Prometheus' engine over the acknowledged samples, to 10⁻¹¹; stated coverage; `exact=true` uses no summary or cache |
| Versioned | headers agree with the body; no member's version falls, in the listing or in its own `/metrics` |
| Uninterrupted, and adaptive | with no fault nothing fails, and a new shape is served within 60 s, while the plan changes every 10 s |
| A refusal is 503 with `Retry-After` | every failed request |
| Shared cached results, slices, joins on the shards, and summaries of samples change no answer | each refresh goes to a random gateway; a range too large for one gateway; wide info joins; a parameter that changes at every step; `@ start()` |
| A pair has one writer a turn, 204 is stored and 202 is not | three pairs whose replicas fall silent in turn |
| A rolling restart fails nothing behind `/-/ready` | the manual's procedure, on all 13 members |
| With one node killed or paused: no failed query, p99 within three times normal, writes back in 5 s, under 5 points fewer summaries, serving 15 s after a start | the record over that minute, and a poll of the node |
| Ten minutes without controllers leave ingest and queries alone | the record |
| Overload costs no member its life | 120 clients that send fleet-wide queries without pause, for a minute |
| A stranger is refused | requests with no token, a wrong one and the wrong kind; members with no secret or another |

## Method

Three controllers, three gateways and seven nodes each had a virtual machine with one core and 4 GiB, a secret and tokens. Each node was its own
zone, and `--rebuild-after` was 60 s. One gateway had `--memory 512MiB`, to force slices. The clients had a fourteenth machine with four cores.
Traffic went through tunnels that use the machines' cores, and processors differed, so times are rough.

The recorder and judge are those of the earlier checks, with the newer query forms added. They share no code with the product, and are kept outside the
repository. They wrote 4,700 samples and asked 135 queries a second. Beside them ran `tidemark-bench run --scale 0.017 --queries 2400 --history 10m`,
which brought each node to about 100,000 series. In the first round it ended before the clock and disk faults, and in the second before the flood.

| fault | how |
|---|---|
| power | processes die without closing their connections, and unsynced writes are dropped: a node, a gateway, each controller with the leader first, then all 13 |
| partitions | a node both ways, only outward and only inward; the gateways from each other; a controller, a gateway and a node from the rest; a controller from the other two; one gateway from one node |
| a lost machine | destroyed, left for 90 s so that its shards are rebuilt, then replaced by an empty one |
| disks | a copy from 165 s earlier; empty; full on a node, a gateway and the leader; 20 operations a second, or about 0.4 s an fsync |
| links | 10% loss and 100 to 150 ms of delay on what a node sends, and then on what a gateway sends |
| clocks | set 20 days ahead and 3 days back on a node, a gateway and the leader; 45 s either way on two nodes and two gateways at once |
| pauses | a node for 45 s; from the second round, a gateway and the leader for 40 s with a node for 75 s |

## Results

| | first round | second | third |
|---|---|---|---|
| commit | e6eff8a | 6001c48 | 2c5b6a6 |
| minutes | 32 | 40 | 17 |
| samples acknowledged | 9,009,551 | 11,311,717 | 4,912,905 |
| answers checked | 251,638 | 317,990 | 136,905 |
| points compared exactly | 28,335,934 | 36,667,174 | 14,303,873 |
| points bounded, and skipped, for a write in flight | 6,093 and 162,001 | 10,727 and 240,019 | 4,006 and 95,461 |
| samples lost, answers wrong | 0, 0 | 0, 0 | 0, 0 |
| queries refused | 1,998 | 354 | 363 |
| queries with no reply, from a gateway that was down or paused | 1,435 | 2,031 | 1,250 |
| versions that went back | **9** | 0 | 0 |
| points of a pair in another's turn | **47** | 0 | 0 |
| answers that differed in the benchmark's own check | 0 of 228 | 0 of 248 | stopped before its check |

The first round had no controllers for one minute, and the second for ten. The third commit changed only the brake on reads, and its round was shorter:
it left out the clocks, the old, empty and full disks, the long pauses, the time without controllers, the sliced range and most partitions.
[The figures of 0.1.0](figures-0.1.0.md#recovery-times) have the times of the last two rounds.

In the later rounds, queries were refused only by the gateway that was cut off with a minority; the counts leave out the flood. In the second, the small gateway evaluated 127 slices, and each gateway
fetched about 480 cached results from another. Strangers got 401 or 403, and none became a member, in every round.

## Findings

1. **A restarted controller's `tidemark_controller_plan_version` went back,** once from 61 to 36, while it replayed its log. No answer and no listing did. Fixed: only the leader reports it.
2. **A gateway whose clock was behind stored both replicas of a pair,** at 3 days and also at 45 s. The check on one machine found this at the same time. Fixed.
   I tried the fix at 3 days, 45 s and 13 s.
3. **After the power cut of everything, about 1,600 queries were refused as overload** in 20 s, which the guarantees said a burst would not cause.
   Since 83c02f3 the brake refuses only after 30 s, and the later rounds had no such refusal.
4. **A minute's flood of wide queries overdrew the summary budget for over 15 minutes,** by up to 8.3 GB against 3.5 GB as the plan counted it. A full budget waives the adaptive promise, and
   13 new shapes waited over 60 s, with no new plan for 134 s. Changes of leader probably prolonged it, since each restarts a summary's minimum life. **Not fixed.** I first blamed a node's clock, wrongly:
   the same jumps on a fresh cluster delayed nothing. The later rounds put the flood last, so they say nothing about this.
5. **A flood mostly waits, and is seldom refused.** In the second round 215 of its 265 queries reached their client's limit of 30 s, and 2 got 503. Other queries and writes did not fail.
   In the first round 23 other queries were refused at the flood's end. In the third, 200 of 286 timed out, 3 got 503, and nothing else failed. **Not fixed.**
6. The judge flags one write in the second round as failed with no fault. It got 503 from the small gateway in the fourth second, while the benchmark loaded its history at 4.7 million samples a
   second. That is the [stated limit](../docs/internals/bounds.md#writes) on writes in progress, and the retry was stored.

One slip was mine. In the second round my script started a killed node before the old process had let go of its port, so the node stayed down for
88 s, into the rolling restart. I mended the script and did that restart again.

## Not tested

- A real device's cache: torn sectors, reordered writes or a flush that lies. Flipped bits.
- A monotonic clock that runs at the wrong rate, or a suspended machine.
- Replacing a controller's machine, decommissioning, zones of several nodes, retention, backup and TLS on the HTTP port.
- Anything near full load. Each time is from one run, and each round used another seed for the benchmark.

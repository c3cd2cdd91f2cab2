# The rebuilt path of a sample, checked under faults

A model that wrote none of this code checked the commits after 18c4de80, on real processes that shared four cores. It found no lost sample and no wrong answer in 22 runs with 776 faults.

## What was checked

| promise | check |
|---|---|
| Durable; a node with an old or empty disk catches up first | Every sample of a 2xx is in every later read, through each zone. Everything is read again after all nodes are killed. |
| Same answer, on both paths | Raw reads, remote read and look-ups are compared sample by sample, and aggregates with a model or with Prometheus' engine. |
| A write that gets 400 keeps its valid samples | Two values race for one time. Exactly one gets 204, and every copy shows that one. At the series limit, the copies must agree on what got in. |
| Whole, versioned, uninterrupted | Headers and coverage; no version falls; a failure is 503 with `Retry-After`. |
| Pairs, tenants, deletions, widening, rules, the bucket | The [general recorder](independent-record-of-faults.md#the-record), which also restores the bucket. |
| A way back until `finalize` | 0.5.0, a mix, this build, 0.5.0, this build, `finalize`, with faults in each phase. |
| A point has one set of promoted labels | Each is stored once, under the labels of its own time, and `sum` is right at every half second. |
| An import resumes | Each series has all its samples, and two replicas do not double it. |

A second recorder was written for this. Each of its clients owns a metric, writes for some seconds, and then reads through all gateways at once. Three gateways can reach only one zone each, so that backups must answer.
Faults overlap: kills, pauses, cuts, crash loops, and old, empty and torn disks. Checkpoints come every 4 to 8 s. The recorders are outside the repository.

## The runs

| load | commit | seed | faults | answers | samples compared |
|---|---|---|---|---|---|
| resting backups, with late, repeated and racing samples, deletions and moves | 9fe27aec | 31003 | 29 | 2,519 | 2.5 million |
| | eba83089 | 31006 | 33 | 2,637 | 2.5 million |
| | 8f73ebbf | 31014 | 32 | 2,805 | 2.4 million |
| | a13091a3 | 31020 | 30 | 2,096 | 1.7 million |
| a read through every gateway after each write, with cuts and pauses | eba83089 | 31005 | 22 | 7,161 | 6.0 million |
| | 8f73ebbf | 31018 | 29 | 7,741 | 5.8 million |
| | a13091a3 | 31022 | 28 | 6,792 | 5.3 million |
| 40,000 live series a metric, which retire and return | 9fe27aec | 31004 | 44 | 696 | 5.6 million |
| 24,000 a metric, with history of some hours ago | eba83089 | 31007 | 63 | 1,017 | 17.9 million |
| churn at the series limit, with 186,000 samples refused | 803af17d | 31010 | 35 | 1,977 | 5.8 million |
| the same, with 183,000 | 8f73ebbf | 31017 | 43 | 2,058 | 8.1 million |
| history at the limit, with 76 catalog pages offered for compression | 52c7bc7d | 31011 | 41 | 1,345 | 5.1 million |
| churn beside deletions | b33754f1 | 31019 | 32 | 1,369 | 1.6 million |
| churn through the upgrade and back | 52c7bc7d | 31009 | 36 | 1,343 | 2.2 million |
| OTLP, with 17 changes of the promoted attributes | eba83089 | 31008 | 35 | 12 | 75,240 |
| the same, with 14 | 8f73ebbf | 31016 | 22 | 12 | 61,200 |
| the general recorder | 9fe27aec | 31001 | 25 | 4,663 | 0.9 million |
| | a13091a3 | 31021 | 19 | 4,527 | 0.9 million |
| with samples only in the bucket, and a retention of 4 minutes | 52c7bc7d | 31012 | 30 | 3,573 | 0.3 million |
| on 12 nodes, whose reads the news confirms | 8f73ebbf | 31015 | 21 | 2,495 | 0.5 million |
| through the upgrade and back | 9fe27aec | 31002 | 66 | 4,662 | 0.9 million |
| | 8f73ebbf | 31013 | 61 | 8,707 | 1.0 million |

The builds for 31009 and 31011 also printed a line for each page that they tried to compress.

An import of 1.6 million samples was stopped 13 times in nine scenarios, at eba83089. Those had killed nodes, deletions before and during it, widening, and a rival replica before, between and beside its runs. All nine ended whole.

| code | input | result |
|---|---|---|
| the walk over labels, against its portable twin | 611,000 cut and damaged series between guard pages; 23,000 inputs of `FuzzWalk` | equal |
| keys, against a gateway that builds labels | 32,000 requests with odd encodings, over 64 labels and flipped bits | the same replies and samples |
| packed floats | 109,000 round trips of `FuzzPackedFloats`; 185,000 inputs of `FuzzDecode` | every bit kept, no panic |
| Snappy, against the library | 475,000 inputs | equal |

The tests of those packages also passed for arm64 under QEMU, of remote write only those that decode, and on amd64 without AVX2.

## What was found

- **Readiness probes kept backups from resting.** A gateway's `/-/ready` reads one replica of every shard, which counted as a read for 5 s. The Helm chart probes every 2 s, and the benchmark never does.
  With five gateways probed, 96% of deferred tasks found their shard lately read. A probe no longer counts.
- **The tests of widening did not compile on macOS.** One of their faults needs Linux, and is now skipped elsewhere.

**Wrong guess.** The first run with resting backups passed, but so did a build whose `BeginRead` applies nothing. The recorder's own probes had kept every backup current, which is how the first finding came to light.
Without the probes that build gave 65 wrong answers in half a minute. So seed 31003 shows little about rest.

## Reports that were no bug

| report | cause |
|---|---|
| 31001: alerts start 15 s late | A group with a recording rule runs 15 s behind. The checker now demands that start, and the same record passes. |
| 31012: 134 results of `2 * r:sum` differ from `r:sum` | A rule whose window passes the retention gets no repair, and an instant selector's is 5 minutes. With a retention of 8 minutes, in 31015, none differed. |
| 31013: 28 such results | The repairs were under way. The late samples were at most 25 s old, and 3 s later none differed. |
| 31007 and 31011: five raw reads got 422 | They asked for five hours of 1,000 or 2,000 series with a dozen samples hours apart, on nodes of 48 or 128 MiB. Such a read seems to be charged for the steps between its samples. The message names the limit. |
| a rule is up to 4.5 minutes behind at the end | It was waiting for senders after repeated outages. In 31013, which ended with five calm minutes, it had caught up. |

Two more runs through the upgrade were broken off, with no wrong answer until then. A gateway that reaches one node of three cannot record its plan after a restart, so the recorder now lets it reach all until it is ready.

## Not checked

- Wrong clocks. With right ones, leases already keep a stale replica from answering, so these runs cannot show that the witnesses would.
- Shared scans were rare: each run's nodes had counted at most 54 since their last starts.
- Shards of millions of series, power loss, full disks, imports from `s3://`, and `tidemark-bench chaos`.

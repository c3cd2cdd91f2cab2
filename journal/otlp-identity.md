# Keeping OTLP streams apart

Most of this was replaced by [identity from the point itself](otlp-from-the-point.md), and so were the tests that it and the OTLP bugs name.

Prometheus' translator keeps only `service.name`, `service.namespace` and `service.instance.id` of a resource on a series. Two hosts
without the id became one series with status 200, and a `sum(rate())` of 2 read 60,421. Reading the translator for more of the kind
found that it also drops the scope, overwrites a point's own `job`, `instance`, `le` and `quantile`, stores a point with no value as 0,
and fills the time between a resource's first and last point with `target_info` every 150 s. From a timestamp of 0 that is 12 million samples.

For resources the choice is stateless, since any gateway may get any request. None of the options was a matter of speed, so none was timed.

| option | verdict |
|---|---|
| promote every resource attribute | apart, but 15 to 40 more labels on every series, and every OTLP series is renamed |
| a hash label on every series | renames the series of senders that do nothing wrong, and `on (job, instance) target_info` still sees duplicates |
| refuse a resource with no id | loses the samples of most SDKs' defaults |
| **derive `instance` when the id is missing or a loopback address** | chosen: joins with `target_info` and `by (instance)` work, placement spreads the hosts, and senders with an id see no change |

The hash covers all attributes, since two processes of one host may differ only in `process.pid`. A changed attribute then starts a new
series, which `rate` handles and a merge would not.

Scopes first got labels only for a name that one request had in two of them. A collector that cut its batch between the two defeated that.

| option for scopes | verdict |
|---|---|
| label every scope | stateless, but renames every OTLP series, and one-to-one joins across libraries stop matching |
| a gateway remembers which names are shared | several gateways, or one that restarts, merge samples until they have seen both |
| **the shard remembers which scope wrote a series first** | chosen. It is the state that [pairs](pairs.md) already have. Another scope is told so, and its sample is sent again with its labels |

That costs each OTLP series a pair's state without its replicas, and a sender with such a clash a second round for each export. The survey's OTLP case took 19% more CPU, in one run.

## Everything that the translator drops

At first the version was no part of a scope's identity, so that an upgrade would not count its gauges twice for five minutes. That merged two versions in one process
for as long as it ran, which is worse. ([A later rule](bugs/otlp-collector-upgrade-breaks-ratios.md) has both.) A second reading found more of the kind: `a.b` and `a_b` as names of metrics or attributes, a unit that spells another's suffix, `1` and `"1"`, an empty
attribute and none. Rather than list cases, a sender is now a hash of all that OpenTelemetry tells a stream by, and the loser's series gets that hash as a label.

Two more faults came from the same reading. Once the first stream had gone and its series had retired, the second moved into it, and a long `rate` saw a jump from one count to the other. Being turned away now
keeps the series live. And a metric that was itself named `target_info` was dropped with status 200.

## Equal resources

An SDK with default settings and no id gives every replica of a service the same resource. Only the start times of their counts differ.

| option | verdict |
|---|---|
| the start time as a label, always | stateless, but renames those series, and a sender that sets it anew for each point makes a series of each |
| refuse points that overlap, as the specification suggests | clear, but all replicas but one are lost, and most SDKs only log a partial success |
| **the shard remembers the start time, and sets apart a process that overlaps** | chosen: `sum(rate())` is right, and a lone sender and its restarts see no change |

A start after the series' last sample may be a restart or a second process. It takes the series over, and if the first is heard again, that one moves out. Either way each series has one count at a time.

Hand-written senders often give a start that slides with the point. Their second point looks just like the first of a second process with the same period, so no rule is right for both. If the span
is equal and at most a minute, the count has not fallen, and the start has never repeated, I take it for sliding. Where that is wrong, the error is at most what the second process counted in its first minute. Senders with an id are exempt,
since they have said who they are, and a wrong split doubles their sums.

## One decision for a point, kept for good

Ten bugs had three causes. Each series of a point was judged by its own shard. A shard knew two start times, and took any third for a second process. And it knew nothing after a restore or a retirement.
The invariants are at the top of `internal/store/pair/exclusive.go`. `TestSendersKeepTheInvariants` runs seeded senders through two gateways into real shards. The rule before failed 98 of its first 120 worlds.

| question | options | verdict |
|---|---|---|
| who decides for a histogram | place its series on one shard | changes the placement of stored data |
| | **`_count` goes first, and the others follow** | chosen: one more round for each export that has one |
| what a shard remembers | nothing: look at the stored samples | they do not say whose they are |
| | **a span of time for each process** | chosen. Spans only grow, so a verdict never changes and the order of requests cannot store a point twice |
| what holds once that is lost | put the owner in the backup | helps neither old backups nor a retired series |
| | **look whether the stream's own series exists** | chosen. That series is on another shard, so the gateway asks, by its key: defining it would count towards the series limit |

The model found two faults in my first version. I had asked only whether the other series began before the point, which stored a late gauge twice, so the question is whether it has that very time.
And four remembered starts were too few once one of them repeated.

A stream that loses its series by scope had its start time in `otel_stream`, so each restart renamed it and a marker with another start missed it. Its processes take turns in one series of their own.

## What cannot be told apart

Each of these is, byte for byte, also the traffic of a sender that must not be split. A wrong split doubles a sum, and Prometheus gives the merged answer. `TestKnownSendersThatLookLikeOneAreMerged` has them.

| two processes | send the same as |
|---|---|
| gauges with equal resources, and no start time or a new one for each point | one process that exports twice as often |
| equal resources and one start time, after a fork | the same, or with a count that falls, one that resets and keeps its start |
| first points with equal spans of at most a minute, the second no lower | a sender whose start slides. The next point tells them apart |
| gauges, up-down sums or counts that rise together, under one id and not from an SDK | two collectors that watch one target |
| the first point of a second process under one id, or of its gauge, but for an SDK's count that overlaps by over a minute | a restart that overlaps its predecessor, or whose clock is a little off. The first one's next point tells them apart, and the series keeps one step between their values |

I considered lending a gauge the start of a sum in its request. Instruments start at different times and a collector cuts its batches anywhere, so a lone process would seem to be several.
Telling holders of one id apart by their other attributes fails too: collectors in the path add their own.

A backlog that is older than a shard's memory, from a process that was never heard before, joins the series. Start times are not stored with the samples, so these two leave the same backup, of 1 at 100 s and 2 at 200 s.
Then a point of 1,000,000 at 150 s comes, with the start 2.

| before the backup | the point belongs |
|---|---|
| both samples had the start 1 | in another series |
| the first had the start 2, and the second is from a restart at 160 s | in this one |

So no fix is possible from what segments and backups hold. A new format of both could keep the starts for later data, and was not built. `TestKnownABacklogFromBeforeARestoreJoinsAnotherProcess` shows it.

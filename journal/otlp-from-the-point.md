# OTLP identity from the point itself

[The first design](otlp-identity.md) avoided renaming anything. It labelled a scope only once it clashed with another, and sent a failed scrape to the target that a gateway
thought was due. Each guess moved samples, so each wrong one was wrong for good. After dozens of patches eight known issues were left, and four ordinary cases failed:

| case | then | now |
|---|---|---|
| two default collectors scrape `localhost` | a rate of 25 read about 200,000, in silence | still merged, with a warning |
| two scopes count calls and failures | the ratio had one series of two | both |
| a deploy changes a target's `target_info`, or a gateway restarts while it is down | three targets for two | two |
| a zero threshold of 0.125 | stored as 1e-128 | kept |

Now labels are a function of the point, one rule with state may move a sample, and every other guess may only warn. [OTLP writers](../docs/internals/otlp.md) has the rules.

## Options

| question | option | verdict |
|---|---|---|
| scopes | label on a clash, as before | depends on who came first |
| | the name without the version | merges two versions in one process |
| | **always, but for a collector's own** | chosen. It renames SDKs' series once, and again at a library's upgrade, so both get stale markers |
| a loopback id | hash all but a list of SDKs' attributes, as before | any other label of `target_info` renames the target |
| | **hash a fixed list of places** | chosen. Twins that differ only in an unlisted attribute, such as `cluster`, are now merged with a warning |
| two processes under one id | set apart, as before | split sound senders whose start wobbled |
| | **merge and warn** | chosen |
| a process that is set apart | a hash as its label, on any shard, as before | needed a round of questions to another shard |
| | **its start time, left out of placement** | chosen: the shard looks for itself |
| where suspicions live | in gateways | lost at a restart, and unknown to the other gateways |
| | as samples | would dirty summaries and caches |
| | **a small table in each shard's state** | chosen. A refresh already asks each shard about its whole range. Backups [lacked it](bugs/otlp-restore-loses-warning.md) |

Only the old and the chosen designs were built. The product did not get shorter: the signs, the table and the stale markers outweigh the deleted guesses, and the old rule stays to replay releases' logs.

## Promises that cannot all hold

If labels are a function of the point, and a restart renames nothing, three promises of 0.3.0 cannot be kept.

| 0.3.0 promised | why not |
|---|---|
| processes under one id stay apart | A second process's point is the same bytes as the first one's after a restart. |
| `a.b` and `a_b` stay apart | Each, sent alone, must get Prometheus' name, which is one name. Likewise an attribute cannot both tell twins apart and change at a deploy with no effect. |
| a library's upgrade keeps its series | A point of version 2 is the same bytes whether version 1 has gone or runs on in that process, and then they must differ. |

## Wrong guesses

- A suspicion first spread only within its request. Hosts whose gauges came in separate requests stayed silent, so a gateway now presumes it for two minutes. Twins that send nothing but such gauges
  are still merged in silence. I considered a sign for values that alternate, and left it: a job that runs every second interval gives the same.
- One turn of two start times seemed proof of twins. A collector goes back to a target's own start when it restarts, and that split a count which 0.3.0 had kept whole.
- Keeping only four starts until one repeats let two processes' gauges take turns in 2 of 4,000 of the model's worlds. With 16 it is none, and the rule is shorter.

## Measured

All on four shared cores of a Xeon. Writes are 100,000 counters of 100 processes with ids, through a gateway into shards in one process, in three alternating runs.

| | 0.3.0 | now |
|---|---|---|
| CPU for a sample | 2.5, 2.8, 3.1 µs | 3.2, 3.6, 3.5 µs |
| for a series' first, in a young gateway | 7.2, 8.3, 8.9 µs | 21.9, 23.7, 24.8 µs |
| heap for a series | 587 bytes | 495 bytes |

Series have two more labels now. In a profile, about 10 µs of a first sample is the search for former names, which ends 15 minutes after a gateway's start. It runs after every start, since a gateway cannot tell an upgrade.

A leaf's look-up takes 28 ns for each shard with no suspects, and 405 ns among 1,000 of other metrics. `BenchmarkPanel` showed no change, but at 15 to 20 ms a query it is too coarse to.

## Real senders

Nine processes with the Go SDK 1.47 and five collectors 0.165 (hostmetrics, node_exporter, Prometheus' own metrics; with and without `metricstarttime`) wrote every 2 s to three nodes and to a Prometheus, in one run of four minutes.
It began on 0.3.0, whose processes were all killed and replaced. Then a node and the gateway were killed, a node was paused, targets failed and were deployed, libraries were upgraded and rolled back, collectors restarted, and all members were killed again.

- The 2,856 series from before the upgrade read the same after it.
- At each of four checks no series counted twice, the three jobs with twins had a warning, and no other had. Three default replicas' rate of 60 read 59.7 to 60.1.
- Tidemark had all 156,550 of the sound senders' samples that Prometheus had, and 50 more: one export whose reply was lost.

# Promoted resource attributes

`sum by (k8s_namespace_name)` gave one series for OTLP, since resource attributes reached only `target_info`. Prometheus has `promote_resource_attributes` for that.
It is one process, and Tidemark has many gateways. If two disagree, a sender behind a load balancer writes each series under two names, and every sum doubles.

## Where the setting lives

Only the last was built. The first is what commit 734ccb15 had.

| option | counter-example |
|---|---|
| a gateway's flag | While the flag is rolled out, old and new gateways take turns with one sender. A gateway of 0.5.0 never follows it. |
| the union of all gateways' flags, through the map, as for `--replica-label` | Maps arrive at different times, and not at all while the controllers are down. A retry that crosses the change stores one point twice. |
| a setting of the cluster, in force once it is stored | The retry remains, and a backlog from before the change is split between both names. |
| the same, by the start time of the point's process | No series is renamed while it runs. But a collector that runs for months never changes, and gauges have no start. |
| **a schedule in the tenant's settings, by the point's own time** | chosen. Labels stay a function of the point. Quotas already have a lease, a notice for gateways that missed an edit, and a place in backups. |

A change begins 30 s after its command. Samples may be 10 minutes ahead, so only a notice of over 10 minutes would be airtight, and a new user would think the command had failed.
Instead a point that is sent again under new labels hides its old copy, as after an upgrade. What remains is a sender over 30 s ahead whose first try commits after its retry: that one sample counts twice.

### Why that stays open

The point counts twice until the sender's next one ends the old series. It does so even if the old series exists, since the late first try takes back the retry's end. These fixes were worked through on the code, and none was built.

| option | why not |
|---|---|
| After its commit, a gateway reads the schedule again, and repeats the write if that has changed. | The usual late try is a frame that its gateway has given up on. Nobody sees it commit. |
| A write of a point that is ahead has tickets, as a load's has, and a write under the new labels waits until those have run out. | It would close the hole. But every such write would need a round of its own and a further round trip, in tenants that promote nothing too. On a slow link it could be refused for ever, since a sender does not halve its request. That loses points to save one. |
| The retry's end stays, and hides a sample with its fingerprint that comes later. | Log entries would have other results, and a shard would have to keep ends for series that it does not have. |

## Ending the old series

Prometheus leaves both series visible for five minutes, so each sum doubles after a change. Here a point asks for a stale marker in the series that it would have had.
A marker at the change's own time would need no such request for late points, but would leave every series absent until its next export.

Tests found two faults in my first version:

| case | what a query showed | now |
|---|---|---|
| Points come shuffled, and the new series' come first. Their markers found no old series to end. | both series, for up to five minutes | A point from just before a change asks whether its successor has samples, and is then ended at the first. |
| An old point comes late, and is within a second of the marker. The shard took that for proof that the series runs on. | both, for five minutes | Such a point refutes nothing. |

For 15 minutes after a change each renamed sample brings a marker's request with it. That was not timed.

## Against Prometheus

A real collector 0.165 sent six SDK-like processes and a scrape of Prometheus to both systems, with five attributes promoted. All 78 series of the first were equal.
The scrape's 703 differed only in `instance`, which Tidemark [derives for a loopback address](otlp-identity.md) once an attribute says where it runs.

## Under faults

Eight processes sent 100 counters each second for 75 s, each try to any of three gateways. A tenth of the exports were held back for up to 8 s, and a tenth were sent again. The choice changed three times,
all while one gateway was paused. Around the changes a node and a gateway were killed, and a node was paused. In that one run 152 tries failed, each of the 60,000 points was stored once, and `sum` was right at every second.

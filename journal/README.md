# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and why we chose. Entries are not
kept up to date. [docs/](../docs/architecture.md) describes the product as it is. Where the two columns disagree, the right one has replaced the left.

| area | up to 0.1.0 | since |
|---|---|---|
| plans | [plan epochs](plan-epochs.md), [adopting a version](plan-adoption.md), [demand and the planner](planner.md), [the planner against other policies](planner-replay.md), [the miss storm](storm.md) | the end of [the planner](planner.md), [the census of holdings](census.md), [20,000 dashboards in a minute](opening.md) |
| summaries | [late data](summaries.md), [shared upkeep](shared-upkeep.md), [sketches](sketches.md), [a summary for every form](every-form.md) | [one watermark, and columns](columns.md), [quantiles that invent no value](quantiles.md), [the live edge](live-edge.md), [old steps in a file](shelf.md), [the standby](standby.md), [summaries by the strip](members.md), [steps that outlast a crash](saved-steps.md), [shared summaries](shared-summaries.md), [30-day windows](long-windows.md) |
| reads | [splitting](splitting.md), [kernels](kernels.md), [the exact path](exact-path.md), [gathering](gather.md), [subscriptions](subscriptions.md), [what a frame costs](messages.md), [the result cache](result-cache.md), [one cache for all gateways](one-cache.md), [crossing features](crossing-features.md) | [rounding](rounding.md), [refreshing only what changed](patches.md), [late reads](late-reads.md), [wide replies](wide-replies.md), [a refresh that is numbers only](windows.md), [finishing on the nodes](finishing-on-nodes.md), [scans that meet](shared-scans.md), [16 series at once](lanes.md), [confirming by the news](confirming.md), [many gateways](many-gateways.md), [remote read and federation](ways-out.md), [a read costs what it selects](selecting.md), [the new reads checked](reads-checked.md), [a read in one round trip](witnesses.md), [wide classes, joins and look-ups](wide-classes-and-joins.md), [waiting streams](waiting-streams.md) |
| overload | [admission](admission.md), [overload](overload.md), [bulk replies](bulk-replies.md), [shared cores](shared-cores.md), [ingest first](ingest-first.md) | [one scheduler](scheduler.md), [the series limit](series-limit.md), [its counts](series-counts.md), [its bytes](limit-in-bytes.md), [retiring takes memory](retiring-takes-memory.md), [one budget of memory](one-budget.md), [room for a billion](limit-two-fifths.md), [tenants](tenants.md), [tenants checked](tenants-checked.md), [a quiet tenant](a-quiet-tenant.md), [quotas get headroom](quota-headroom.md), [quotas checked](quotas-checked.md), [drop rules and blocked queries](drop-rules.md), [repair on what serving leaves](repair-on-what-is-left.md), [rejoining](rejoining.md), [the peak](the-peak.md), [a node asks before it grows](a-node-asks-before-it-grows.md), [what can be rebuilt](what-can-be-rebuilt.md), [notes of rewrites](notes-of-rewrites.md), [patterns as work](patterns-as-work.md) |
| writes | [the gateway's write path](ingest.md), [the specifications, and pairs](specifications.md), [replication](replication.md), [its simulation](simulation.md) | [write ticks](write-ticks.md), [a writer for each series of a pair](pairs.md), [OTLP identity](otlp-identity.md), [replicas as streams](replica-streams.md), [choosing a replica, and loads](choosing-and-loads.md), [delayed markers](delayed-markers.md), [a label that changes](pair-handovers.md), [a reset under skew](pair-reading-order.md), [naming the replica label](replica-label.md), [the last rows of pairs and OTLP](pairs-last-rows.md), [OTLP labels from the point](otlp-from-the-point.md), [promoted attributes](otlp-promotion.md), [why deltas are refused](otlp-deltas.md), [the cost of an OTLP sample](otlp-speed.md), [exemplars](exemplars.md), [senders that a tick holds back](senders-behind.md), [loads with no name](unnamed-loads.md), [their tickets and last hours](unnamed-loads-tickets.md), [what wakes a node](wake-ups.md), [short defines and runs](short-entries.md), [keys of series](keys.md), [a short tick](short-tick.md), [no barrier between shards](no-barrier.md), [short holds of a lock](short-holds.md), [from a sender to a primary](gateway-path.md), [a pair's events](pair-events.md) |
| storage | [the store](store.md), [block encodings](block-encoding.md), [backup](backup.md) | [one design of files, log and placement](one-migration.md), [reading siblings together](siblings.md), [the side-by-side layout](side-by-side.md), [the store's ingest and memory](store-ingest.md), [catching up](catch-up.md), [deletion](deletion.md), [formats that grow](formats-that-grow.md), [tiles](tiles.md), [strips in memory](strips.md), [selecting by strip](selection.md), [dense files](dense-files.md), [checkpoints on large nodes](checkpoint-period.md), [the last minutes in memory](tails.md), [old samples only there](remote-files.md), [the bucket](bucket.md), [the bucket checked](bucket-checked.md), [spare manifests](spare-manifests.md), [dividing the store](dividing-the-store.md), [a series' memory and a day of churn](series-memory.md), [restarting a large node](restart.md), [what keeps files resident](mapped-files.md), [cheaper checkpoints and merges](checkpoints-and-merges.md), [importing at the cluster's speed](import-at-the-clusters-speed.md), [dividing wide files](dividing-wide-files.md), [an import compares both ways](import-compares-both-ways.md) |
| rules | | [rules](rules.md), [rules under faults](rules-under-faults.md), [late senders](rules-and-late-senders.md), [repairing recorded samples](repair.md), [backfill](backfill-by-stretches.md), [edits](edits-have-times.md), [both checked](repair-checked.md), [their last wrong answers](rules-last-rows.md), [readers wait](readers-wait.md), [repair by times](repair-by-times.md) |
| the cluster | [series to shards](series-placement.md), [shards to nodes](placement.md), [the controller](controller.md), [100 to 1,000 nodes](fleet.md), [separate machines](scale.md), [fencing](fencing.md), [arbiters](arbiters.md), [rolling restarts](rolling-restart.md) | [hot shards](hot-shards.md), [asking fewer nodes](fewer-nodes.md), [the leader as a state machine](leader.md), [changing tokens](credentials.md), [an operator's tools](operator-tools.md), [founding](founding.md), [the Helm chart](helm-chart.md), [capacity](capacity.md), [outages and stops](outages.md), [the feature level](feature-level.md), [dropping level 1](dropping-level-1.md), [widening a metric](widening.md), [sources whole](sources-whole.md), [when to widen](widening-policy.md), [a move ends](moves-that-end.md), [the first scrape](first-scrape.md), [hot teams](hot-teams.md), [a billion series on paper](a-billion-on-paper.md), [and on machines](a-billion.md), [dividing a hot shard's summaries](division.md), [the query page](query-page.md), [room in bytes](room-in-bytes.md) |
| faults | [real processes](faults.md), [a slow disk](slow-disk.md), [the independent check](independent-check.md), [the soak](soak.md), [the check on separate machines](separate-machines.md), [end-to-end tests](acceptance.md), [a new user's trial](new-user.md) | [a second new user's trial](second-new-user.md), [planted bugs](planted-bugs.md), [the strictness of the tests](test-strictness.md), [the last check](last-check.md), [pairs and OTLP checked](pairs-and-otlp-checked.md), [the ways out checked](ways-out-checked.md), [markers and exemplars checked](check-of-markers-and-exemplars.md), [repairs checked](independent-check-of-repairs.md), [seals, and a record of faults](independent-record-of-faults.md), [the check of tiles](tiles-checked.md), [the check of widening](widening-checked.md), [the headroom work checked](headroom-checked.md), [the store and the spares checked](store-and-spares-checked.md), [the write path with keys checked](keys-checked.md), [the rebuilt path of a sample checked](sample-path-checked.md), [the old bugs' cases on the release](release-cases.md), [the release check after 0.5.0](release-check.md), [a record of clients before the release](release-record.md) |
| speed | [the figures of 0.1.0](figures-0.1.0.md), [those of 0.2.0 to 0.4.0](figures-0.2.0-to-0.4.0.md), [those after 0.5.0](figures-after-0.5.0.md), [the workload](workload.md), [the baseline](baseline.md), [comparing with peers](peers.md), [what each layer earns](layers.md), [going wide](survey.md), [refreshes](refresh.md), [wide panels](wide-panels.md), [giant panels](giant-panels.md), [gzip](gzip.md), [the highest query rate](query-rate.md), [memory](memory.md), [a node's footprint](footprint.md) | [the roofline of a query](roofline.md), [every run on separate machines](roofline-runs.md), [one machine](one-machine.md), [the collector and the compiler's profile](collector.md), [what the fixes cost](cost-of-the-fixes.md), [what streams and tags cost](cost-of-streams-and-tags.md), [what a gateway costs](gateway-cost.md), [full load on tiles](full-load-on-tiles.md), [headroom on separate machines](headroom-runs.md), [what the fixes after 0.4.0 cost](cost-of-fixes.md), [what level 3 costs](cost-of-level-3.md), [and level 4](cost-of-level-4.md), [the estate as a workload](the-estate-workload.md), [where its time goes](where-the-time-goes.md) |
| the code | [a review of the design](design-review.md) | [one step a line](style-pass.md), [a steady CI](steady-ci.md) |

[bugs/](bugs) has one entry for each bug that testers found in 0.2.0 or later. [Outcomes](outcomes.md) says what became of each suspicion about 0.4.0, and [Caveats](caveats-since-0.2.md) of seven that the manual has gained.

Older entries use names that the code has dropped. An *outlook* was the part of a series' window that was kept ready for instant queries. A *convoy* was a group of summaries
that backfilled together, and a *wager* what a split assumes of the data. A *past* was the start of a window, read ahead from the files. The *brake* and the *gates* came before the scheduler.
`write/batch` is now `batch`, `read/shared/leaf` is `plan/leaf`, and `plan/summary` is `read/node/summary`.

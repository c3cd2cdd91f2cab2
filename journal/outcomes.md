# What became of the suspicions about 0.4.0

Models that had written none of 0.4.0 read its journal, manual, tests and code, and listed what might be wrong. One also compared the manual with earlier promises.
The numbers are theirs. Bugs that they showed with a script have their own files in [bugs/](bugs).

An outcome is **fixed**, **not reproduced** in a stated attempt, **no fix** by a stated argument, or **open**. A **limit** breaks no promise, and the manual states it. A weaker promise is **kept so** where the stronger one does harm. Most rows rest on the linked entry and the tests that it names, and were not run again for this page.
"Unlisted" marks what is open and has no row in the README's known issues.

| | subject | outcome |
|---|---|---|
| | **Lost samples** | |
| J1 | An accepted loss drops a widened metric's history | [Fixed](bugs/loss-drops-widened-history.md). |
| J2 | Nothing looks for damage in the bucket's only copy | [Fixed](bugs/remote-samples-are-not-scrubbed.md). |
| J3 | The default tenant takes another tenant's name | [Fixed](bugs/default-tenant-takes-a-name.md). |
| J4 | A deletion or a write waits in a proxy | [Fixed](bugs/proxy-delays-deletion.md) for a dated deletion, or if the proxy passes the hang-up on. No fix otherwise. |
| J5 | Every copy goes back by seconds, and no gateway remembers | [No fix](bugs/all-disks-go-back-a-little.md). |
| J6 | One node's disk goes back with the controllers' | [No fix](bugs/k3-controllers-and-a-node-go-back.md) for a block snapshot that no gateway can refute. |
| J7 | Every machine's clock is ahead, so samples expire early | [Fixed](bugs/clock-moves-floor.md) while a sender's clock is right. No fix otherwise. |
| J8 | An import passes a log's zeroed end | [Fixed](bugs/import-passes-zeroed-end.md). No fix for zeros that equal a sound log's padding. Those that equal a power cut's [only warn](bugs/import-refuses-trailing-zeros.md) once Prometheus has gone on. |
| J9 | Good targets' new series go missing at the series limit | [Not reproduced](bugs/k5-large-write-refused-whole.md) with 1,479 such series. |
| J10 | A move's copy is never compared with its source | [Fixed](bugs/move-is-never-checked.md). |
| | **Wrong answers** | |
| J11 | Nodes that are written off, but only cut off, answer on | [No fix](bugs/decommission-of-cut-off-nodes.md). |
| J12 | A snapshot of a running node is admitted | [No fix](bugs/replaced-node-keeps-granting-leases.md). |
| J13 | A loss undoes a deletion whose gateway has gone | [Fixed](bugs/accept-loss-undoes-delete.md), also [after a move](bugs/salvage-revives-deleted.md), except for what 0.4.0 deleted if the loss comes before the upgrade is finalized. No fix if every gateway loses the record. |
| J14 | An abandoned write undoes a quick deletion | [Fixed](bugs/abandoned-write-undoes-quick-delete.md). |
| J15 | A large query counts samples past a tenant's retention | [Fixed](bugs/small-query-counts-expired.md). |
| J16 | Two reads of a pair differ near the retention floor | [Fixed](bugs/pair-near-floor-changes.md). |
| J17 | Rules record a dip when a sender lags | [Fixed](bugs/j17-dips-from-held-senders.md) where the cluster holds the sender up, also for a backlog out of order. [No fix](rules-and-late-senders.md#what-no-wait-can-mend) for its own lag or its gateway's long silence. Open for [its first series of a selector](bugs/rules-ignore-series-born-in-outage.md). |
| J18 | A rule's new owner does not wait for late senders | [Fixed](bugs/takeover-skips-last-wait.md), as are [an outage's first seconds](bugs/j17-dips-from-held-senders.md). A run that read 49.6 of 50, probably for those, was not repeated. |
| J19 | One failed scrape blanks a pair's series with uneven timestamps | [Fixed](bugs/pair-uneven-timestamps.md). |
| J20 | A healthy standby's bucket shows while a scrape arrives | [Fixed](bugs/pair-torn-histogram.md). |
| J21 | A pair's two lone samples show as one, and a true 0 shows late | [No fix](bugs/pair-histories-alike.md) from the series' own samples. The first is open, since `up` could tell. |
| J22 | A pair's two equal exemplars count as one | [No fix](bugs/pair-histories-alike.md). |
| J23 | Two writers of old OTLP points merge with no warning | [Fixed](bugs/old-otlp-writers-merge.md). |
| J24 | A deleted remote series stays listed | [Fixed](bugs/deleted-remote-series-stays-listed.md). |
| J25 | A young cluster's floor goes back over an expired sample | [Fixed](bugs/rewind-revives-expired.md). |
| J26 | A sum over a join is rounded twice | [Fixed](bugs/joined-sum-rounded-twice.md). |
| J27 | A huge sum lacks the warning about resets, or times out for it | The timeout is [fixed](bugs/reset-warning-times-sum-out.md). The warning is [open](bugs/large-sum-lacks-reset-warning.md) where its search passes the query's memory or time, which the answer says. |
| | **Crashes and hangs** | |
| J28 | A shard with two copies waits for both | [Fixed](bugs/clean-stop-needs-every-node.md) for a change of leader. [No fix](bugs/crash-after-pause-needs-both.md) after a crash. |
| J29 | A shard with only unreadable copies stays down | [Fixed](bugs/unreadable-shard-stays-down.md). |
| J30 | A move with slow catch-ups never ends | [Fixed](bugs/slow-disk-move-never-ends.md). It has not run on 400 nodes again. |
| J31 | A query that has lost its summary has no time limit | [No fix](bugs/displaced-query-has-no-time-limit.md) that keeps the fourth promise. A gateway's stop still cuts it after 130 s. |
| J32 | A slow `label_replace` cannot be stopped | [Fixed](bugs/slow-label-replace-outlasts-timeout.md). |
| J33 | Two nodes with new disks wait for the operator | [No fix](bugs/two-nodes-wait-for-each-other.md). |
| J34 | All disks are lost after a move that the bucket lacks | [Fixed](bugs/loss-waits-for-unsaved-move.md), also if the old shards survive, and after two such moves. |
| J35 | A test of remote files hung once | Not reproduced in one run of e2e/bucket on crowded cores. [A likely cause](remote-files.md) and [a flaw of the test](bugs/test-of-stubs-replays-log.md) are fixed. |
| J36 | A plan of 400,000 summaries may exhaust the leader | Open: not run. Unlisted. |
| J37 | 30,000 rules over 600,000 series fall into a storm of retries | Gone: they have since [run with no retry](rules.md#later-runs). |
| | **Other promises** | |
| J38 | Remote read and `/federate` are not served | Open, as features that the contract puts off. |
| J39 | Only an outage's latest firing is sent | [Fixed](bugs/j39-earlier-firings-unsent.md). That `ALERTS` lacks the firings that are found afterwards is a limit. |
| J40 | 17 queries were refused while a node was paused | Open: [seen once](tiles-checked.md), on a crowded machine, and not run again. |
| J41 | A write gets 503 beside a deletion, during a fault | [No fix](bugs/write-refused-beside-deletion.md). |
| J42 | Frequent deletions starve their tenant's slower ones | [Fixed](bugs/own-deletions-bar-a-slow-one.md) for those that can share no series. For the others it is a limit. |
| J43 | `status` passes just after a node has lost its disk | [Fixed](bugs/status-passes-with-empty-node.md). |
| J44 | With no controller, a stop is not held back, and `/-/ready` passes while writes fail | Both are [limits](failure-limits.md). |
| J45 | No restarted gateway is ready while a shard is down | [A limit](failure-limits.md). The contract asks for 200 only once writes and queries work. |
| J46 | A plan version goes back, or waits for witnesses | [No fix](bugs/k24-older-plan-version.md). |
| J47 | 250,000 new panels wait over a minute for summaries | [Open](opening.md). |
| J48 | A flooded gateway's refusals do not count as misses | [Fixed](bugs/saturated-gateway.md) on one gateway. Open for refusals that are spread over several. |
| J49 | One error from the bucket costs a summary its coverage | [Fixed](bugs/bucket-error-costs-coverage.md). |
| J50 | Upkeep starves on saturated nodes | [Open](bugs/starved-upkeep-misses.md). |
| J51 | `retention --now` needs the date confirmed after downtime | [No fix](bugs/retention-after-downtime.md). |
| J52 | The remote write compliance suite does not pass whole | [Fixed](bugs/remote-write-compliance.md) for the headers of a 415. The rest would break what the manual promises. |
| J53 | 0.3.0's backup command fails if a metric moves meanwhile | [No fix](widening-policy.md) in the released command, which cannot know of a move. Later ones read the metric again. |
| | **Tests** | |
| J54 | The model of pairs allows any 23 wrong worlds | Fixed: it names each wrong world, and [torn histograms](bugs/pair-torn-histogram.md) are checked in all. |
| J55 | The checker of rules accepts lost firings and dips | [Fixed](bugs/j39-earlier-firings-unsent.md). |
| J56 | The crossing tests excuse 2% of their answers, and `chaos` has gaps | Open. They now excuse a difference in under 0.67%, and need up to 0.39%. Refusals may still fill the 2%, and the other gaps remain. |
| J57 | Three checks were loosened | Fixed for the default layout's balance: `TestTheDefaultLayoutGrowsEvenlyWithNoWidening`. Open for the wait of 20 s beside a deletion and the repeated commit, whose strict forms would assert a time. |
| J58 | The bucket is untried on Amazon S3, and with multipart uploads, wrong clocks or the state of alerts | Open. |
| J59 | Widening is untried with power loss, wrong clocks or overload | Open. |
| J60 | A stranded replica may answer after an accepted loss | Not reproduced on 14 nodes. A primary and a gateway were paused through a rebuild, a loss and a write, and woke with the controller paused. All 15 answers of five runs had the write. A frozen clock and a restore were not tried. |
| J61 | Tenants are untried with floods, faults under load, the bucket or the quota of samples | Open. Later tests of [the bucket](bugs/bucket-restore-swaps-default-tenant.md) and [that quota](bugs/paused-gateway-invents-debt.md) found bugs, which are fixed. |
| J62 | Strips and tiles are untried with power loss, old samples or real arm64 | Open. |
| J63 | systemd, a kubelet, `mimirtool` and disks that lie are untried | Open. |
| | **Leads from the code** | |
| D1 | A backfill shuts out its tenant's senders | [Fixed](bugs/backfill-shuts-out-senders.md). |
| D2 | A quota rejects known series during a move | [Fixed](bugs/widening-rejects-live-series.md). |
| D3 | A resumed backup mixes tenants | [Fixed](bugs/resumed-backup-mixes-tenants.md). |
| D4 | A restore ignores whose backup it has | [Fixed](bugs/restore-tenant-gets-everyones.md). |
| D5 | One refused batch stops all alerts | [Fixed](bugs/refused-batch-stops-alerts.md). |
| D6 | A template exhausts every gateway | [Fixed](bugs/template-exhausts-gateways.md). |
| D7 | A deletion in pieces sends no news | [Fixed](bugs/deletion-in-pieces-sends-no-news.md). |
| D8 | Late writes need room in the bucket's cache | [Fixed](bugs/late-writes-need-cache-room.md). |
| D9 | A missing object hangs a move | [Fixed](bugs/missing-object-hangs-move.md). |
| D10 | A merge that does not fit blocks a purge | [Fixed](bugs/cancelled-copy-keeps-disk-full.md). |
| D11 | A restore does not recognise a tenant's `up` | [Fixed](bugs/restore-doubles-a-tenant.md). |
| D12 | One wrong clock moves samples off the nodes | [Fixed](bugs/wrong-clock-empties-nodes.md). |
| D13 | A new gateway ignores quotas | [Fixed](bugs/new-gateway-ignores-quotas.md). |
| D14 | A backfill ignores a tenant's retention | [Fixed](bugs/backfill-ignores-tenant-retention.md). |
| D15 | A hung mount never counts as an outage | Not reproduced by a model that tested 0.4.0. |
| D16 | One forbidden object fails other reads | [Fixed](bugs/forbidden-object-fails-other-reads.md). |
| D17 | An unrelated deletion cancels a move | Not reproduced by a model that tested 0.4.0. |
| D18 | A panic in stored work would end each successor | [Fixed](bugs/panic-in-rules-kills-gateways.md) for rules, and for a move's reads. The uploader's jobs change stored files, so a panic there still ends the process. Not reproduced in 9,580 runs of `FuzzFollowingAnInventory`. |
| | **The status page** | |
| S1 | Digits and infinities are misread | [Fixed](bugs/status-page-misleads.md). |
| S2 | A tenant's query runs as the default tenant's | Fixed. |
| S3 | A tenant sees "0 B of 0 B" | Fixed. |
| S4 | A tenant's bytes jump, or are 0 | Fixed for the 0. It stays an estimate, which moves when a file is written. |
| S5 | The bar gives one part's reason for all | Fixed. |
| S6 | Tenants' alerts and summaries look alike | Fixed. |
| S7 | A long range hides a young metric | Fixed. |
| S8 | Rounding and clipping mislead | Fixed. |
| S9 | Blank graphs, a fixed "until", and `up[20s]` shown as `up[30s]` | Fixed. |
| | **Seen on a build that was never released** | |
| R1 | Moves do not end on 1,000 nodes | [Open](bugs/floods-summaries-delay-recovery.md): the like showed on 36 nodes after a flood. |
| R2 | A zone's loss at peak fails queries for minutes | [Not reproduced](bugs/floods-summaries-delay-recovery.md) on 36 nodes. |
| R3 | A roll of 400 nodes after an overload is slow, and fails queries | [Open](bugs/floods-summaries-delay-recovery.md): on 36 nodes it was slow, and failed no query. |
| R4 | One replica of two restored its saved steps | [Fixed](bugs/late-sample-spends-saved-steps.md). |
| R5 | A query that skips shards missed a new series | Not reproduced in 15 runs each of `TestAPodsPanelSkipsShardsAndMissesNoSeries` and its twin, on crowded cores. |
| | **Promises that the manual had weakened** | |
| W1 | OTLP processes under one id share series | [No fix](otlp-from-the-point.md#promises-that-cannot-all-hold). |
| W2 | A second OTLP writer gets no warning | Fixed for [restores](bugs/otlp-restore-loses-warning.md) and rare exports. [No fix](bugs/k6-otlp-merges-streams.md) for gauges with no start. |
| W3 | `a.b` and `a_b` share a series | [No fix](otlp-from-the-point.md#promises-that-cannot-all-hold). |
| W4 | A ratio lacks a process that is set apart | [Open](bugs/otlp-set-apart-metrics-do-not-match.md), after a failed attempt. |
| W5 | A library's upgrade starts new series, and both count | The doubling is [fixed](bugs/otlp-old-version-lingers.md) from the old version's first missed export on, and has [no fix](bugs/otlp-gauges-without-start-keep-old-version.md) before. [No fix](otlp-from-the-point.md#promises-that-cannot-all-hold) for the new series. |
| W6 | A zone no longer stops within seconds | [Fixed](bugs/clean-stop-needs-every-node.md): it does, and the manual says so again. A node stays for a silent peer, or a restart would become an outage. |
| W7 | A start after a slow stop needs every node | [Fixed](bugs/clean-stop-needs-every-node.md). |
| W8 | Shards are rebuilt only where there is room | No fix: [without that rule every write failed](capacity.md). [Fixed](bugs/young-shard-outgrows-its-promise.md) for a young shard's copy, which could fill a node. |
| W9 | Two copies can share a zone | No fix while [the third zone has no room](capacity.md), but to keep one copy fewer. |
| W10 | `decommission` needs room, or `--gone` | No fix, [likewise](capacity.md). The contract names the flag. |
| W11 | A controller with a full disk steps aside only once its log fails | Kept so, since stepping aside at once [cost the leader](bugs/full-controller-disk-loses-leader.md). |
| W12 | A miss may not count, or waits for a round | As J47 and J48. |
| W13 | An instant that slides out of its window misses again | Open. |
| W14 | A cold start may keep over 512 queries a core open | Kept so: memory still bounds them, and the bound by cores would refuse more of a [cold start](bugs/k26-flood-becomes-established.md). |
| W15 | A pair's takeover can be slower | [No fix](bugs/pair-histories-alike.md) for slow targets. Open for uneven timestamps. |
| W16 | A hole may stay unfilled by the standby | [No fix](bugs/pair-histories-alike.md) for the last scrape. Open for uneven timestamps. |
| W17 | A scrape can count twice, or mix replicas' buckets | [Fixed](bugs/pair-torn-histogram.md) for buckets, but in a first scrape. [No fix](bugs/pair-histories-alike.md) at a change of interval. Open for uneven timestamps. |
| W18 | A pair's answer depends on more than its samples | Fixed [near the floor](bugs/pair-near-floor-changes.md) and for [loads at once](bugs/unnamed-loads-at-once.md). Open for unnamed samples that [could be one sender's](bugs/midway-replica-passes-for-late.md). |
| W19 | A restore forgets the replica of 0.3.0's imports | [Fixed](bugs/restore-drops-sources.md). |
| W20 | Two answers differ from Prometheus' | One is kept, since it is [Prometheus' own later fix](bugs/histogram-sum-loses-step.md). The other is J27. |
| W21 | A node's fault can miss the target for the panels' p99 | [Open](bugs/k28-missed-targets.md). |
| W22 | A backlog after a restart starves queries | [Open](outages.md#a-backlog-after-a-restart-of-everything). |
| W23 | A saturated gateway slows established dashboards | [Open](bugs/saturated-gateway.md). |
| W24 | A new leader names no dead node, and takes no command | [Fixed](bugs/new-leader-shows-dead-nodes-up.md) for the names. The wait of commands is [a limit](failure-limits.md). |
| W25 | More writes need one of the two shards of news | Kept so, since it prevents [a stale read](headroom-checked.md). |
| W26 | 1,000 nodes and 400,000 queries a minute are not held | [Open](../docs/scale.md). |
| W27 | A read can pass two minutes, and a joined sum's last digit can differ | As J31 and J26. |
| W28 | A plan version can fall | [No fix](bugs/k24-older-plan-version.md). |
| W29 | A write can be lost unnoticed, and a deletion undone | As J5, J6 and J13. |
| W30 | A write's 15 s leave out its upload | Kept so, since a slow sender [could otherwise never write](bugs/slow-body-always-503.md). Its [other waits](bugs/write-waits-before-its-timeout.md) count. |
| W31 | A write waits "about" 250 ms, not "up to" | Open: not measured again. Unlisted. |
| W32 | Samples past the series limit or too far ahead get 400 | Kept so, since a 503 would hold up all of their sender's other samples. |
| W33 | A gateway with a full disk refuses huge writes | [Open](bugs/oversized-write-needs-a-disk.md). |
| W34 | A query that has lost its summary is refused for descriptors | [No fix](bugs/k25-displaced-query-refused.md) that refuses no write. |
| W35 | A query misses although it has earned a summary | Open, for [starved upkeep](bugs/starved-upkeep-misses.md), [a killed gateway and a new parameter](bugs/k23-repeats-miss-again.md). |
| W36 | A summary drains early in a full budget | Kept so: the contract lets the most useful win there. |
| W37 | A forbid spares a summary that another query has pinned | Kept so, since a command takes back [only its own query's pins](bugs/pin-shared.md). |
| W38 | The list of a version's changes can fall short | [Open](bugs/c15-plan-changes.md). |
| W39 | Some queries are refused, and 0.2.0's histograms differ by replica | Open: [the first](bugs/limits-refuse-what-prometheus-answers.md), [the second](bugs/released-padding-differs-by-replica.md). |
| W40 | The series limit's allowances can be missed | Open, for [full shards](bugs/full-shards-stop-a-large-rollout.md), [bursts](bugs/quota-lets-jobs-past-a-quarter.md) and [loads](bugs/restore-frees-runaway-job.md). |
| W41 | Queries fail after a restart on full disks | [Fixed](bugs/full-disks-stop-queries-after-restart.md) while the nodes have ballast. Open with none left, or for a deletion that needs more. |
| W42 | A restart with no controller waits for witnesses | [No fix](bugs/k24-older-plan-version.md) that keeps the third promise. |
| W43 | An emptied node can need `--replaced` | [No fix](bugs/two-nodes-wait-for-each-other.md). |
| W44 | `retention --now` can be refused | [No fix](bugs/retention-after-downtime.md). |
| W45 | A waiting write gets 503 beside a deletion | As J41. |
| W46 | A gateway's stop cuts requests after 130 s | Kept so, since [a stop must end](bugs/c8-stop-cuts-long-reads.md) and such a request need not. |
| | **Pages that contradicted each other** | |
| C1 | How often plan versions come | Fixed: a round in ten seconds, which may make several. |
| C2 | Whether a refused query counts as a miss | Fixed: both give the exception, J48. |
| C3 | How many shapes a round takes | Fixed: up to 100,000, with room. |
| C4 | Which code ran on many machines | Fixed: only Scale says. |
| C5 | What a pair's choice depends on | [Fixed](bugs/pair-near-floor-changes.md) in the code. |
| C6 | Whether the order of loads matters | Fixed: not where replicas are named. |
| C7 | Whether a deploy doubles an OTLP target | Fixed: 0.4.0's changelog gives its exceptions. |
| C8 | How full a copy may make a node | Fixed: 85%, except for a shard's last copy. |
| C9 | Whether a zone counts as one node | Fixed: while the zones have room. |
| C10 | Whether a query that has lost its summary is refused | Fixed: for descriptors. |
| C11 | When rules are refused | Fixed: for descriptors too. |
| C12 | How long a cold start is spared | Fixed: 25 s. |
| C13 | In which order to stop a cluster | [Fixed](bugs/clean-stop-needs-every-node.md) in the code. Only one who waits for each member begins with the gateways. |
| C14 | What exit code 2 means | Fixed: a missing confirmation too. |
| C15 | Whether a 400 means lost samples | Fixed: not for a write that is too large. |
| C16 | Whether answers equal Prometheus' | Fixed: both point to the differences. |
| C17 | Where a restart's waits are stated | Fixed: the row points to Guarantees. |

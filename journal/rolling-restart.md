# A rolling restart that outruns the warm-up

At full load, 53 machines restarted their nodes in turn and 1,866 panels failed ([separate machines](scale.md)). Each had waited for
`tidemark status`, which knew of copies and not of summaries. Both warm replicas of a shard lost their summaries within ten seconds.

## Reproducing it

My first try showed nothing. Six nodes on four cores, 180,000 series, an hour of history and the benchmark's own dashboards: the roll took 10 s,
no query failed, and the share from summaries dipped to 74% for five seconds. The failure needs panels that the exact path cannot keep up with.

The second try had six nodes on two cores, 64 shards, three hours of history and 2,000 benchmark queries a minute. A script added 48 wide panels
(17,000 or 35,000 series over three hours at 15 s steps, each refreshed every 10 s, with a 30 s timeout). From summaries the nodes used 0.6 cores.
The machine was shared, and each row is one run. A row covers the roll and 60 s more. The script counted the wide panels, and the gateway's metrics all queries.

| nodes | the operator waits for | roll | wide panels failed | wide from summaries | wide p99 | all queries failed | all answers from summaries (before the roll) |
|---|---|---|---|---|---|---|---|
| before | `/-/ready` and `status` | 24 s | **387 of 400** | 3% | timeout | 268 of 2,983 | 74% (92%) |
| after | `/-/ready` and `status` | 74 s | 0 of 639 | 100% | 63 ms | 0 of 5,778 | 93% (95%) |
| after | nothing: SIGTERM as soon as the last was started | 66 s | 0 of 600 | 100% | 48 ms | 0 of 4,760 | 89% (93%) |
| after | `/-/ready` and `status`, the two teams taking turns | 48 s | 0 of 516 | 100% | 48 ms | 0 of 4,594 | 91% (89%) |

The old cluster had not recovered 90 s after its roll: the scans of the failing panels held back the warm-up that would have ended them.
One node alone warmed up in 12 to 20 s. All six at once, with the wide panels paused, took 73 s.

## Who should wait

| option | for | against |
|---|---|---|
| `status` and `/-/ready` fail until the node is warm | simple | Does nothing for a script that waits for neither. Every node costs a whole warm-up, even if the next shares no shard with it, and `scripts/fleet restart` would pay that for each node of a machine. |
| the stopping node asks the controller | It has the reports already, and could let one of two stopping nodes go first. | Reports are a second old, which is just when a node that was warm has been restarted. A new leader has none, and controllers stop along with nodes. |
| **the stopping node asks its peers** | Always current, needs no controller, and waits only where a shard is shared. | A supervisor must allow for a long stop. |
| save summaries at a clean stop | No warm-up, so the fastest roll. | A new format for members, groups, sketches and pending repairs, which must be refused after an old disk, a cut log, a new plan or an upgrade that changes a kernel. A mistake there is a wrong answer. Upgrades, the usual reason to roll, would often have to discard it, so the wait is needed anyway. |

I built only the third; the fourth [came later](columns.md#restarts), in a smaller form. In a team of three, the first node stops at once and the next two each wait one warm-up, as the log showed (0, 17, 12, 0, 19, 15 s).
So a roll in the order of the teams costs about two thirds of a warm-up per machine. For 53 machines in ten minutes, a warm-up must take about 10 s,
or consecutive machines must share no shard. **I have not measured it at full load.**

## The details that decide it

- **Warm must be reachable.** The keeper called a shard warm once every summary covered its window at the same instant. With a plan version every ten
  seconds and old history backfilled last, that instant may never come. Now only the summaries that existed when the shard was opened count. Moves use the same test.
- **No deadlock.** Nobody waits for a peer that is stopping, so there is no cycle. The price is that two warm replicas which are told to stop together both go.
  Ordering them would make a cluster's stop last a warm-up. With all eight processes signalled at once, no node waited more than 5 ms.
- **A peer that has just been started has no port yet**, and looks like one that has gone for good. It gets 3 s. A node answers the question before it opens
  its store, so a long replay does not look like silence. A peer that only hangs gets 15 s while the map has it up.
- **Catching up counts too.** An operator who waits for nothing could otherwise stop a second of a shard's three copies while the first replays its log.
  My first design asked whether a peer could serve reads now. But leases lapse while a cluster stops, so a node would have waited five minutes for one that
  could never recover without it. The question is whether the peer has been ready since its start.
- **What is left.** A restarted peer that cannot catch up, because no controller leads, holds a stopping node for the whole five minutes.

## From 11 s a machine to 3

On 400 nodes a machine of four took 11 s, against a target of 5. I expected the warm-up or the status check. The model is 24 nodes on eight cores, each with the series and
writes of one in 400, 20 minutes of history just loaded, and 2,400 queries a minute. Six "machines" restart their four nodes in turn, each waiting for `/-/ready`, and then for `tidemark status`.

| seconds | stop | start until ready | of which recovery | `status` | a machine, mean of six |
|---|---|---|---|---|---|
| before | 0.1 | 2.3 | 0.6 | 0.02 | 9.7 |
| no trial after a clean stop (a7d2192) | 0.1 | 0.9 | 0.9 | 0.03 | 4.1 |
| and a checkpoint before it (9d627d7) | 0.37 | 0.34 | 0.23 | 0.03 | 2.9 |

- **Most of it was our own cure for crash loops:** no lease for 1.5 s after a start. A node that hands its shards over has held nothing up, so its last frames now say so, and its next start is not on trial.
  If it then crashes, that costs one failover, and the start after it is on trial again.
- The checkpoint moves work from the start to the stop, where the node still serves, and packing is quicker than applying. It comes before the summaries are saved, because a checkpoint keeps only one
  list of what was written when, and summaries from before it would be computed again for as long as the latest sender is late.
- Small shards are skipped, or a node with 1,024 of them would wait for 4,000 fsyncs. The first failure ends it, since with the peers stopping too each would wait 2 s for a commit.
- What is left of a start is 0.1 s of executing the program twice and hashing it, and reading a log that the checkpoints have made needless. Trimming it at the stop would cost an fsync for each segment.

No panel or write failed in any of the three. The machine was busier in the last.

## The rebuild timer

The count towards `--rebuild-after` was the leader's own silence, so each election began it again: 5.5 minutes for 3. A time of death in the map would
compare two controllers' clocks, and would count an outage of all controllers against a node that nobody was listening for. Instead the leader adds
what it has listened to the member's entry every 5 s. The count can only be too low. It stands still while most nodes are down, and a new leader listens for 10 s
itself before it acts on it. In the test no leader lasts as long as `--rebuild-after`; without the count, nothing was rebuilt in 60 s.

## A stranger in an `up` cluster

A member that was started by hand called a port that somebody's `tidemark up` had taken, joined, and wrote samples. Each run of `up` has a random realm, but
a side with no realm talked to all, on purpose, so that a member could be added by hand. Now that needs the same secret on both sides, which nobody has by
accident. Publishing the realm would have done too, but it changes at each run. Two clusters that are both started by hand with no secret can still be confused.

## Waves

A machine at a time took 20 minutes for 400 nodes. But nodes that share no shard cost each other nothing, so the time should follow the number of copies, not of machines.

| option | |
|---|---|
| a loop over zones in `scripts/fleet` | Trusts that zones part all copies. They do not with two zones, after `--share-zones`, or when each machine is its own zone. |
| a StatefulSet for each zone | Renames every pod and volume of a running cluster, and helps only Kubernetes. |
| **`tidemark roll`, which reads the map and runs the operator's command** | One mechanism for ssh, systemd and kubectl. Each wave is chosen from the map of that moment. |

400 nodes on 100 machines take 3 waves in three zones, and 4 with each machine as a zone (`TestWavesRestartEachNodeOnceAndNeverTwoHoldersOfAShard`, on a new cluster's map).
A process is told from its predecessor by its start time, since in a container both have PID 1.

48 nodes on twelve loopback addresses, `--scale 0.05 --queries 4000`, restarted twice through `scripts/fleet` with the same build: 7.2 and 10.1 s. No query or write failed, and none of 263 answers differed.
The write p99 over those 100 s was 1.6 s, on a machine with a load of 50. It has not run on 400 nodes, on separate machines or under Kubernetes.

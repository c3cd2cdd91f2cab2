# The release check after 0.5.0

All of it ran on four cores of a busy machine, mostly beside the soak, so no time here is a measurement. Later commits changed an import's ledger, the leader's wait before it plans, a move that lacks an object, the fetching of keys and the compiler's profile.

| check | commit | result |
|---|---|---|
| the stored clusters and backups v1 to v6, and the bucket of v6, in a fresh clone | b3fca410 | all 15 open whole |
| `TestTheDataOf` with a8b5b9d, b9c9931, c0e3e5f, 4c8455b0 and 18c31d7c | 5f2e4b51 | passed, as did c0e3e5f and 4c8455b0 `-via` 18c31d7c |
| a loaded cluster rolls from 18c31d7c, back, forward and through `finalize` | 5f2e4b51 | passed |
| a quota during that roll, rules under faults in a mixed cluster, and widening a cluster of 18c31d7c | 5f2e4b51 | passed, once each |
| `TestMissStorm`, `TestHalfPush` and `TestYoungSummary` of `e2e/` | 8f21e2c1 | all nine cases passed |
| `tidemark-bench half-push` on 400 nodes | 63e5d0ce | passed: all 768 answers were whole, and all 257 writes were acknowledged |
| `tidemark-bench storm` | 63e5d0ce to fd5483ff | **missed.** [Two faults were mended](storm.md#a-queue-that-fed-itself), and short storms then met the 95%. The one of two minutes still does not, on a machine that lost up to 11 cores to other guests |
| the soak | 5f2e4b51 | passed; see below |
| the README's demo, its two commands beside it, and its `remote_write` with a real Prometheus, in a fresh clone | 8f21e2c1 | worked as written. Grafana was not tried |
| the program installed elsewhere, with the clone moved away | 8f21e2c1 | served its page, took samples, and answered the fourth query of Getting started from a summary |
| `scripts/release`, cut down to linux/amd64 | 34294d4d | the archive unpacks, its sum holds, and its program names the commit |

## The soak

`chaos --soak 1h --retention 20m --history 18m --gap 40s --seed 64` kept every promise through 67 faults, and named no missed target. It checked 73,510 acknowledged writes and 91,411 answers, and compared 115 more with Prometheus' engine.
211 queries failed, all while a gateway was killed.

| ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| all members, MB | 2,336 | 3,082 | 3,305 | 3,404 | 3,274 | 3,281 |
| the spared node, MB | 302 | 437 | 460 | 477 | 467 | 468 |
| the spared gateway, MB | 142 | 174 | 186 | 208 | 203 | 194 |
| disk, MB | 617 | 843 | 789 | 805 | 829 | 845 |
| panel p99 with both gateways up, ms | 117 | 372 | 605 | 986 | 454 | 330 |

Use is flat from the third period on, but a fifth more memory than [after 0.2.0](last-check.md#the-soaks-memory). The cluster took 1.4 cores at first, and 2.3 to 3.3 in the second half.
**The run says little about waits.** Builds and other tests shared its cores. The calm minute had a p99 of 491 ms, which made the target of three times that easy. The longest write at a node's fault took 8 s, after a torn log, and an emptied node took up to 54 s to be whole.

## Have the named tests changed since 18c31d7c?

| what | change |
|---|---|
| `e2e/failures_test.go`, and the code of `chaos`, `halfpush` and `storm` | none |
| the load and the check that the soak and the storm share with other benchmarks | Rearranged for the estate. History is loaded with more requests in flight, and its last part is left to the live senders |
| `e2e/rig` | runs fewer clusters at once on a small machine |
| `chaos_test.go` | two of its cases run only in the full suite, as in CI |
| `TestNextLeaderFinishesHalfPush` | stages its push again if a stall has unseated the leader first (9b39fe22). It checks the same |
| the named tests in `planner`, `engine`, `gather` and `summary` | none to their bodies |

## The fixture v6

The writer of v5 asks for nothing that level 3 has added, so it was extended. The result has 490 kB.

| in v6 | how it got there |
|---|---|
| log entries of packed floats, after the checkpoints | single scrapes of known series |
| files with totals | counters of 14 hours |
| compressed pages of retired series | 1,100 ended series on one shard pass for a rollout, so they retire in two minutes and not fifteen. Further writes bring a merge |
| a revision, a repair's cursor and a replaced text | a rule, a late sample and an edit |
| a drop rule, a blocked query, a limit for each metric and a promoted attribute | their commands |
| an import's ledger | an import that fails at its second block. The test reads the ledger, and does not resume |
| a bucket with spares | saved from a copy of the cluster, which would else remember the bucket's path. The test damages every first copy |

It lacks a tenant's standing above its quota, a default quota, a gateway's file `established`, a move, and files that have left the nodes.

A rule runs on the real clock, and a restore rejects samples that lie ahead. So v6 was written by a build whose `time.Now` read January 2024, through `go build -overlay`. The same means ran its test at 5 hours, 1, 3, 4 and 23 years after that.
It was then written once more for the ledger's new content, and passed 22 times on the real clock under load.

## What the check found

- **The recorded log of level 3 had no entry of level 3.** It dated from the commit that named the level. Its 200 entries still have their first results, and 229 follow: packed floats, sweeps in parts, revisions, news of recalls and a postponed switch. No level's log has exemplars, OTLP claims or a move's loads.
- **0.5.0 restores a backup of level 3,** which is the way back after `finalize`. It takes a revision for a replica, and showed a recorded sample as it was before its repair. It also leaves out drop rules and the other new settings. The changelog now says so.
- No command, flag or JSON member of 0.5.0 has gone, by a comparison of all `--help` texts and of the names in the code. Five changes lacked an upgrade step: the new refusal of `rules load`, the exit code of `import`, 415 for a parameter of remote write 2.0, a write's wait of 28 s, and the hour for which a zone is waited.

# Widening a metric: the protocol, in simulation

`internal/cluster/widen` and `placement.Shape` are the logic that nodes, gateways and the controller are to run. **No role runs them yet.**
`internal/write/sim/widen_*_test.go` runs them over the real replication protocol. Its `widen_node_test.go` and `widen_gateway_test.go` are the pattern for the wiring.

## The problem

Every metric has the same few shards, fixed when the cluster is made. An earlier trial, with 600,000 series from one source, left one of 24 nodes with 47 times the median.
A shard cannot be split in place: a stored `sum by (le)` cannot be divided, and replicas apply entries before they commit, so a child could be born of an entry that is later dropped.
So a metric is copied to other shards, warmed there, and switched.

The first design had passed 10,000 seeds of a model over abstract logs, with no views, leases, refs or time. This step asks whether it holds over real replication, and how much of it is needed.

## The design

It is a two-phase commit with presumed abort. `widen/doc.go` has the steps and five invariants. The metric's first shard coordinates, and its primary's `Driver` needs nothing but that shard's log.
The controller only sends Plan. The directory is a cache, which redirects and heartbeats mend.

A widened metric's `Shape` has bands by `job` and rows by `instance`, so a source's series stay whole, and a filter on either label asks one line of the grid.
A `Split` gives one huge source cells of its own, by `pod`. The shape does not depend on the cluster's layout, so a cluster of any release can widen, and a new default layout changes nothing here.

| first design | now | why the invariants hold | cost |
|---|---|---|---|
| Any ranges of a metric move. Each key has a generation, and each read names spans. | The whole metric moves to a new grid. A read names one `Version` of each widened metric. | Spans never overlap in part. All shards of an answer use one version. | A second widening copies everything again, and freezes all of the metric's shards. |
| Targets are empty spares. Each has a use count, and `Map.Shards` grows under a rule against old controllers. | Any shard that does not hold the metric is a target. State is by shard and metric. | The version has the Plan's log position, so it tells apart two uses of a shard, and a cancelled move from the decided one. | Old and new shards must fit the cluster together, so one made with few `--shards` cannot widen far. A target must hide its copy from selectors that have no name. Loads share a log with other metrics. |
| Begin moves the deletion fence. | Defines and deletions carry the version. | A late write of an earlier use is redirected, or its ref is unknown. | A tagged section, only in entries that concern a widened metric. Moving the fence would now cost every other metric of the shard a round trip. |
| Ready is an entry. | A Load from a source that this move has frozen is final. A target with all final Loads is ready. | A source thaws only after Cancel. | None. Writes wait for one commit fewer. |
| The copy reads what is applied, and cancels if the source's log is cut. | The source waits until what it has read has committed. | A cursor never points into a tail that can be dropped. | Up to a commit for each slice. A failover no longer throws a long copy away. |
| Any shard that has waited offers Cancel. | A frozen source offers Cancel. A target only inquires. Participants get Rollback. | An unknown move counts as cancelled. | Two more steps. The model had no time, and so did not show that a target's timeout would cancel every long copy. |

The alternatives were argued, not built, so there are no losing commits. Columns by `pod` in every cell were the other way to divide a huge source. They would multiply the shards that
a filter on `instance` asks, and divide small sources too.

## What the simulation does

Each seed has 3 to 6 nodes, 8 shards, a layout with or without bundles, two metrics of 12 series, and a gateway beside each node. For 25 simulated seconds the controller keeps moving both metrics to random shapes,
so every shard is reused. Clients write by refs and defines, with late samples. They query through a cache of log positions, with and without a metric's name, and delete.

The faults are the simulation's own: kills, power cuts, pauses, partitions, old and empty disks, damage, moves of replicas, and a controller that stops or loses its log. New ones are
messages that come again up to 16 s later, gateways and controllers that go back to any directory, deposed drivers that run on, and primaries that are cut off from their backups alone.
Many faults are aimed at the primary that is about to get a step, or has just applied it.

Every answer is judged against what clients had been told. So is every replica that could answer under any published version, after each acknowledged write, Release and Open. When the faults end,
all moves must end with no further Plan, every series must take a write, and heartbeats must mend an empty directory.

## What it found

**No seed broke an invariant**, neither in the package's first draft nor in one run of seeds 1 to 15,000, which took 850 s on four cores. That run finished 203,067 moves,
acknowledged 4.9 million writes and 64,990 deletions, and checked 3.0 million answers. Another driver took a move over 50,589 times before Decide, and 16,558 times after it.
The faults made 2.0 million requests time out.

Without faults, in 150 seeds and 631 moves, no request failed and no source stayed frozen for a second. That says nothing of real pauses: the disks are simulated, and copying takes no time.

The model's ten bugs, and two more, are planted around the unchanged package. The table has the first seed that shows the symptom which the test expects, and the first that gives a client a wrong answer (`-clients-only`).

| planted bug | symptom | seed | wrong answer |
|---|---|---|---|
| opening before all sources release, with faults aimed at Release | a replica lacks a sample | 2 | 5 |
| no copy after the freeze | a replica lacks a sample | 1 | 1 |
| acting before an entry commits | released without a committed Decide | 1 | 39 |
| copying from a cut log, with faults aimed at Load | a replica lacks a sample | 4 | 4 |
| copying past a deletion | a deleted sample is back | 2 | 2 |
| no use count: a shard ignores the request's version | a series on the wrong shard | 1 | 3 |
| thawing without the coordinator | two shards take a series' writes | 22 | 3 |
| keeping replies after a redirect | a sample counts twice | 1 | 1 |
| caching by list index | a sample counts twice | 1 | 1 |
| releasing before the decision | released without a committed Decide | 1 | 539 |
| keeping refs after a release | a series on the wrong shard | 1 | 1 |
| reading a hidden copy | a sample counts twice | 1 | 1 |

Then 20 conditions of the package itself were weakened, one at a time, by `go test -overlay`. The simulation's default 150 seeds caught 12, and unit tests catch the other 8, of which 4 had no test until then.
Those 8 are mostly guards that another backs up, such as the checks of the version in both Plan and Freeze. Three of the 12 look harmless, and are not:

| tempting | what happens, as inferred from the symptom | seeds of 150 |
|---|---|---|
| A Load is final if its source is frozen, by whichever move. | A late Freeze of a cancelled move ends, and the writes after it are lost. | 1 |
| A ready target compares only generations. | The target of a cancelled move answers a selector with no name, and samples count twice. | 4 |
| A successor that finds Decide in its log goes on to Release. | It releases before any Decide is known to have committed. | 4 |

One wrong guess: opening early was expected to give two writers, and that took 53 to 307 seeds. A source that has not released is frozen, so the usual harm is a stale read.

## What it does not cover

- The store. Samples are a list, each with the index that stored it. There are no files, summaries, retention, series limits, conflicts, streams or claims. Warm is a delay that sometimes fails.
- The real pause of writes, and its growth with the grid. The last copy is one Load for each pair of source and target: 48 sources and 128 targets make 6,144. **Measure this first.**
  If it is too slow, let a Load carry several sources. A last copy of over `FreezeTimeout` cancels every move.
- Hints, shared rounds, backups, and replies that merge several shards. Unit tests check only that a hint's shards include the series' shard.
- `accept-loss`. A shard that has lost Open says `Missing` or `Wait` to a request that pins the grid. But one that has lost its Release, and Freeze too, serves a stale gateway again.
- Tickets, and senders that give up unnoticed. A failed deletion may take effect at any later time here, and a gateway knows at once that its request is over.
- Clocks that lose time, readers of hot shards, and views of more than three wanted replicas.
- When to widen, to what shape and onto which shards. Nor is a grid ever forgotten, even after its metric has expired.

## Where the wiring goes

Paths are under `internal`. This is from reading the code, in the order to build it. Steps 1 to 6 change nothing until something sends a Plan.

**1. Formats**

| where | what |
|---|---|
| `level/level.go` | A new level. Nothing sends Plan below it. Pin `Shape.CellOf` and the encodings with fixed cases then, since they become data. |
| `write/batch/batch.go` | Kind 20 holds `Entry.Append`. `Check` must run `ReadEntry`, and check a Load's samples. Defines and deletions get a required section of `Pin`s. |
| `write/batch/result.go` | `widen.Result`, a cause for `Wait`, one for `Redirect`, and the grids. |
| `store/shard.go` `state`, `store/state.go` | `widen.State` as field 24. Peers' copies (`export.go`, `import.go`) then carry it. |
| `store/manifest.go`, `holdings.go` | For each file, the metrics that no longer count. It must be by file, since a metric can come back to a shard. |

**2. Store**

| where | what |
|---|---|
| `store/apply.go` `Apply` | `State.Apply` and its `Effect`, under `mu`. Steps must pass any fence, but `host.admit` stamps every entry today. |
| `store/define.go` `define`; `apply.go` `put`; `claims.go` `writeClaims` | `AdmitDefine`, and `AdmitRef` as a flag in `live.metrics`. Keep the fence's check first. Refuse single samples, since an entry mixes metrics. |
| `store/delete.go` `applyDeletion`, `PrepareDeletion` | `AdmitDeletion` for each selector. Unless all proceed, nothing changes. Pass over `Hidden`. `LastDeletion` will do for `Snapshot.Deleted`, though any metric's deletion then cancels. |
| new, for `DropMetric` | Retire the series, raise `culls`, and drop them from limbo, catalogs and files. It must not count in `deletions`, which would make `follows` cool the whole shard. A key has only 32 bits of the metric's name, so mask by name. |
| new, for `Copy` and `StoreSamples` | The store has no index for each sample. Send a superset, by each series' newest time and `Rewrites`, or by `Oldest` and `Late` after a failover. Take `Snapshot.Index` before the read, and await the commit of the position after it. Equal samples must merge silently, and no limit may refuse part of a Load. |

**3. What moves with the samples**

| state | rule |
|---|---|
| pairs' streams (`store/replicas.go`, `everystream.go`) | Copy every stream under its replica's name, as a backup does with `batch.EveryStream`, and not what is shown. A shape keeps a series' streams and a histogram's buckets together. Turns are a cache, which the target chooses again. **No change list tells of a hidden sample**, so the last copy needs each stream's own newest time and late writes. |
| OTLP claims (`store/claims.go`, `store/writers`) | The final Load must bring `writerStates` by labels, and the metric's records in `suspect.Table`. Otherwise a second writer passes for the first, and warnings vanish. Marks and ends wait while frozen, as samples do. A shape keeps `otel_stream` with its series. |
| OTLP ends (`write/route/ends.go`) | They name a series by key or labels, with no define and no ref. So they need a pin, and a new route after a redirect. Today a series that is not there counts as nothing to end. |
| `loaded`, and the inverted keys of `store/legacy_loads.go` and `legacy_tentative.go` | They belong to a series, but the keys lie outside its metric's range. Copy and drop them with it. |
| registers (`role/gateway/rulecluster.go` `rulesShard`), metadata (`HomeOf`), news (`NewsShards`) | They stay where the layout puts them. Freeze and `DropMetric` must leave them alone. A Load's series need no news, since news names no shard. |
| exemplars and start times | Not stored yet. If they are kept under their series' metric, they need a section of Load, the checks of samples, and the same mask. |

**4. Host and reads on nodes**

| where | what |
|---|---|
| `write/host/protocol.go` `tickLocked` | A `Driver` for each shard that `Leads` and has `Moves`. Repeat each call until it has a result. |
| `write/host/write.go` `vet`, `gather.go`, `limit.go` | Send steps outside the write ticks. A full disk or log must not refuse Release, Open or Rollback. Count a target's series against its limit before Begin. |
| new methods | `Copy`, which waits with `awaitCommit`, and `Warm`, which should also compare each series' count of samples. They need an envelope around `Move.Append` and `Entry.Append`. |
| `write/host/redo.go`, `role/controller/leader/loss.go` | Keep a shard closed after `accept-loss` until it agrees with the directory. This is not designed. |
| `read/shared/shardapi` | Pins in all three requests, a status for a redirect, and grids in replies. `Pin.Member` differs by shard. |
| `read/node/serve/serve.go` `attested`, `stillValid` | `AdmitRead` before the read, and again after it. `Hidden` must reach selections, look-ups, pods, cardinality, suspects, and summaries with no metric's name. |
| `plan/summary/state.go` `subsetOn`, `fill` | Follow the shard's `State`, including `Moves` for warming. `fill` keeps a family's shards for ever today. |

**5. Gateways**

| where | what |
|---|---|
| `cluster/map.go` `ShardOf`, `ShardsFor` | Replace both by a `Directory`, so that the compiler finds every caller. `widen` imports `cluster`, so the map holds grids encoded. `delta.go` should not repeat them, and `Merge` keeps the highest generation. |
| `write/route/resolve.go` `defineUntil`, `commit.go` `again` | `Directory.ShardOf`. An unknown ref already leads to a define. Learn from a redirect, pause on `Wait`, and keep the rule of `fence.go` at the new shard. |
| `write/route/delete.go`, `piecemeal.go`, `deleted.go` | Route the whole deletion again after a redirect. Entries now differ by shard. |
| `read/gateway/gather`: `leaves.go`, `round.go` `receive`, `lookup.go` | One `Route` for each job, and the whole job again after a redirect. `engine/raw.go`, `resets.go` and `lookup.go` choose shards themselves, and should leave that to `gather`. |
| `cache.Source.Positions`, `cache/codec.go`, `Read.Since`, `gather/chain.go`, `view.go`, `partial.Kept` | **All keep positions by list index, or pieces by shard.** Keep the route's versions with them, and miss unless `Route.Equal`. `engine/slices.go` merges the positions of slices by index too. |
| `read/gateway/hint/hint.go`, `gather/hints.go` | `Directory.AppendShardsOf`, from the directory of the route. |
| `backup/export/export.go` `page`, `backup/save.go` | **A part is a shard, read at its own time.** A metric that moves from an unread part to one already read would be missed. Pin versions in `describe`, and read the metric again after a redirect. |
| `plan/demand/size.go`, `plan/planner/census.go` and `room.go`, `engine/joins.go`, `admit.go` and `health.go`, `role/node/outage.go` | Estimates and reports that use `SpreadOf` or `ShardsFor`. |

**6. Controller.** `controlapi.Report` carries `State.Grids` and `Moves`. The leader calls `Learn`, and publishes the grids. `cluster/assign` should then weigh a grid's shards apart.

**7. Plan.** First a command and a line in `status`. Then fail real processes at every step. Only then a policy, with at most one switch a second and a back-off after Cancel.

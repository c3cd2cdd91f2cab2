# Widening a metric: the protocol, and the nodes' side

`internal/cluster/widen` and `placement.Shape` are the logic that nodes, gateways and the controller run. It was simulated first, and [wired afterwards](#on-real-nodes).
`internal/write/sim/widen_*_test.go` runs them over the real replication protocol. [widening-policy.md](widening-policy.md) has the gateways and the controller.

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

## What the simulation does not cover

The store, whose samples are a list there. Real pauses. Hints, shared rounds and backups. `accept-loss`. Tickets. Clocks that lose time, and readers of hot shards.

## On real nodes

The plan for the wiring was in this file up to 9b2c6e03. These are the places where it changed. Options that were only argued have no commit.

| question | chosen | not chosen, and why |
|---|---|---|
| How does a source drop the metric? | Release hides it. Shed entries retire it, and compaction purges by key prefix. | Masks by file, as planned, touch every reader, and four people were rewriting those. A logged deletion cools the whole shard, and lists and sorts all keys while the shard's writes wait. Retiring 600,000 series in Release would be inside the pause. |
| How does the purge find samples? | By the key's hash of the name, less the keys of any namesake. | By catalogs: a replica that has mixed its own purged files with a peer's can have samples that nothing lists. They would return with the metric. |
| What if the metric comes back? | Begin clears the rest, and counts as a deletion for copies of the shard, but not for readers. | Waiting until every replica has purged cannot be known from the log. |
| What was written since the cursor? | A tap in the source's memory, with `Oldest` as the fallback. | Newest times and `Rewrites` miss a pair's hidden samples, OTLP points that store nothing, and markers that no entry spells out. They also cost a pass over all series in the pause. |
| How is a large slice sent? | In parts, chained by a random `Cursor.Part`. | One Load for a slice is tens of megabytes. With a counter, two senders could interleave parts and each take the other's for its own. |
| How is a frozen sample refused? | The entry is cut and decoded again, by the series limit's code. | A flag on the append path costs every write, for something that lasts milliseconds. |
| Is the copy checked? | A target that refuses any sample leaves the move. | Counting each series' samples on both sides reads all history twice. **It is not built**, so a copier that skips samples is caught only by tests. |

### What a second reading of the package found

- **After `accept-loss`, a target that had lost Open dropped the only copy.** It asked the coordinator, which had finished and forgotten the move, and an unknown move counts as cancelled. A driver now checks the map before any Rollback.
- A cursor had no epoch. After a loss, a source could reuse its indexes, and the copy would skip those writes.
- A cancelled target forgot the metric altogether. That is right only if the drop is instant, so it now stays `released`.
- A source that cancelled rolled back only itself. If the coordinator's primary had died, targets stayed reserved for 10 s, and every new move failed at Begin. That is my reading of gaps of 20 to 28 s in the fault test.
- Nothing was copied during the warm-up. Summaries would have taken every series to have ended.
- A move could switch while a replica of a target was away. That node's disk then had the metric only on released shards, and `accept-loss` from it would have lost all history. A move now waits.
  A disk from before the move still has that effect. Copying again from it would bring back what was deleted since.

With these changes, seeds 1 to 3,000 of the simulation pass. It now also sends Adopt and Pending. A unit test puts shards back to random earlier states, 2,000 times.

### The pause

`BenchmarkSwitch` ran six nodes, two gateways and its client on four cores, on a machine whose load was 25 to 190 on 32 cores. Each figure is one run, and the noise is large.

| 100,000 series: pause; slowest write, in ms | 4 to 16 shards | 16 to 48 | 48 to 128 | 128 to 256 |
|---|---|---|---|---|
| as first built | 7; 122 | 19; 269 | 98; 764 | 526; 1,949 |
| a Load's reply has one cursor, not all; a node copies history for one source at a time on four cores | 11; 47 | 81; 119 | 55; 116 | 385; 478 |
| with the two changes below | 10; 208 | 17; 110 | 74; 146 | 317; 348 |

I had expected the 32,768 Loads of the last column to be the problem. They cost about 10 µs each. More harm came from 128 sources that all read history at once. The two changes of the second row were not timed apart.

| 600,000 series of one source, 4 to 16 shards | pause, ms | slowest write, ms |
|---|---|---|
| as in the second row above, two runs | 115; 785 | 911; 1,363 |
| shedding begins after 20 s, and takes turns | 782 | 933 |
| Freeze waits for a quick copy, two runs; the first at a load of 189 | 13; 17 | 1,139; 295 |

One catch-up before Freeze was my wrong guess. Every series in a catch-up brings its labels, so one source copied only a few times as fast as it was written, and the rounds shrank slowly.
A little more load would have cancelled every move. In the first of those runs, the later moves to 128 and 256 shards saturated the cores: writes took 2.3 and 2.7 s, panels 3.5 and 4.7 s, and the last pause 1.5 s.
At a load of 189, the move to 48 had a write of 1.6 s. Those were not repeated on free cores.

### Bugs of the wiring

| bug | found by |
|---|---|
| The mark for a cleared metric in a checkpoint was 3, and the reader took any higher byte for one too. Up to 0.3.0, a pair's state follows the deletions and begins with 3 or 4. No fixture has a pair in slot 0. | reading that code for another reason, 23 minutes after it landed |
| Every shard outside the grid hid the metric for ever, so panels with no metric's name never returned to their summaries. The answers were right. | adding such a panel to the load |
| A directory with no layout learns no grid, so redirects and heartbeats had none. | the gateways' author |
| An OTLP series of 0.3.0 lost its owner, so a renamed series was not ended. | the same |

### Left to do

- History goes through the log uncompressed, about 3 million samples a second on those four cores. Weeks of a large metric would take hours. Sending packed tiles should be several times quicker.
- Send refs instead of labels in catch-ups, and give gateways the new refs with the redirect.
- Let one Load carry several sources, if grids of hundreds of shards are widened again.
- No stored fixture has a moved metric, and the recorded log has no step. Add both before a release.
- No move has run on separate machines, or with days of history.

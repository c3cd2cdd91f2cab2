# No hold of a lock grows with the shard

## The problem

The estate's largest shards have 1 to 7 million series, and nearly every request has samples for them. So whatever keeps such a shard's writes out for over 20 ms is in every write's p99.
Small copies of the estate show none of this. `TestWhatHoldsALargeShardUp` builds one shard, and times each entry while the shard does everything that it can.

## Before and after

Four million series, twelve to a pod. The two builds ran side by side on two cores each of a crowded machine, three times. The data has no seed, and we did tune to it.

| the longest that an entry took, ms | before | after | by |
|---|---|---|---|
| a first scrape | 297 / 234 / 542 | 13 / 14 / 14 | pages, and a table of keys in parts |
| a rollout's new series | 569 / 709 / 516 | 14 / 15 / 11 | the same |
| a sweep that retires one in 60 | 90 / 173 / 116 | 18 / 25 / 22 | parts of 4,096 in the log |
| a sweep that retires a third, and renews the labels | 1,128 / 1,693 / 1,040 | 18 / 22 / 35 | those, and renewing with no lock |
| a metric's first query | 151 / 149 / 145 | 1 / 2 / 2 | building ahead |
| the first query of `pod` | 140 / 162 / 138 | 6 / 11 / 10 | likewise |
| the first query with no metric name | 146 / 180 / 179 | 9 / 8 / 11 | likewise |
| a query after a sweep | 184 / 275 / 236 | 2 / 4 / 4 | sorting retired series with no lock |
| one with no name after a sweep | 46 / 59 / 64 | 21 / 32 / 30 | merging, where it sorted all again |

**What it costs.** A sweep takes two to two and a half times the CPU in all, since each part passes over its metric's list of slots. A first query of a large metric takes about half as long again.
A page's directory is one more load, and applying at full load measured 8% more. A first scrape takes 9 to 29% less, since it no longer copies its arrays and touches new memory for them.

## The options

| for | chosen | not built, and why |
|---|---|---|
| arrays | Pages of 16,384 | Address space outside the heap needs no directory, but the memory budget goes by the heap, and readers keep slices past the lock. Making the larger array in the background still leaves a copy of 128 MB under it |
| the table of keys | Parts by the hash's leading bits, each rebuilt or split by itself | Moving to a second table bit by bit touches all of its new pages within the first entries |
| sweeps | The primary logs parts, and the first counts as the sweep | Retiring a few with each later entry needs a cursor in the checkpoint. If the last part counted, a failover would age some series twice. As it is, they age a period late |
| indexes | A reader that finds much to build gives up its attempt, as it already did for patterns | A pass before each selection cannot know which columns it will need, and would build `pod` for narrow queries that never use it |

**Wrong guess:** we expected the long holds to be the sweeps' and the indexes'. Outside a rollout the longest was plain growth, of all arrays in the same entry.

## What is left

- Passes of a few nanoseconds a series: taking slots out of a metric's list, purging and merging the indexes for selectors with no name, renumbering metrics, and giving series their renewed offsets. Together they reach 35 ms at four million.
- The bytes of a shard's label sets still grow by copying. That is 8 MB here, but about 100 for four million series that have no siblings.
- At level 2 a sweep is one entry.
- At full size, in the first minute of queries after a cold start, entries waited 120 to 440 ms for readers a dozen times. **No long holder was found,** and 5 million series on four cores did not show it.
  In that run's rollout, nearly half of the writers' waits ended with a reader that only looks at the position, the floor or the moves. So the likely cause is that readers who queued behind one entry hold the lock while they wait
  for a core, and the next entry waits for them. Reading those three with no lock should halve that, and was not tried. Another suspect is the index that a selector with no name builds for a single read, of up to one strip for 32 series.

## At a billion series

On 60 nodes all writes stopped for a minute, 105 s after queries began. Tasks on the shards of a service mesh's histogram waited 1 to 20 s for the lock. Nodes were then dropped from all their shards, and some were marked down.
**No dump caught that stall, and one machine did not reproduce it.** With 5 and with 34 million such series and 400 clients, no task took over 150 ms. So its cause is inferred, and the fixes have not run at full size.

| clue | what it suggests |
|---|---|
| The waits are sums over a task's entries, as in 12 s for 20 entries and 7.5 s for 31. Most come to 0.1 to 1 s an entry | No one reader held the lock for 20 s. Each entry waited for all the readers that had queued behind the one before |
| In 21 s one node's reads spent 1,150 s in their turns, while the process used 63 s of CPU | Over 50 readers were blocked at once. The scheduler replaces a worker that is stuck, so nothing bounded the queue |
| On one machine, 75% of a node's CPU under those queries went to `selectMany` | A query of one service tested every row of the metric |

| fault | fix | measured |
|---|---|---|
| A strip that spans two peers has the workload's name in its variants. The index knew only the first and the last row of each pattern, and a service's pods are born far apart, so a narrow matcher seemed wide | Each pattern has a chain of its rows, at 8 bytes for each row that has variants | One service of 170,000, in four million series: 53 / 56 / 57 ms before, and 1.9 / 2.4 / 2.3 µs after (`BenchmarkSelectingOneServiceOfAMesh`). With a thousand services, which share more patterns, it had cost only 2.5 ms |
| Any number of selections got the lock together | A shard admits one for each core, and the others wait outside its lock | Counted by a test, and not timed |
| The first selector with no name after many new series added them all to every label's index. When queries began again later, 12 of 17 dumps of a waiting writer showed this | Steps of 4,096 series | Likewise |
| The heartbeat's report took the lock of each shard that the node leads, as three dumps showed | Loads come from the headline. The largest metrics and the oldest sample are waited for 100 ms each, and then the last result is sent | Likewise |

**Wrong guesses.** We suspected the warm-up of new summaries, which gained under half a second on the node above, and the building of columns, which was in steps already. And the first benchmark assumed strips of 32 lanes, so it selected nothing.

**Still open.**

- A shard whose task gets no further for 3 s makes its node ask to be left out of every view. Being unfit is said of a node, so the cure is a new field in the protocol.
- A primary takes the lock anew for each entry, so a task of 30 entries waits for readers 30 times.
- Until a shard's summaries have first been warm, the report takes their feeds' locks, and a feed holds its own while it waits for the shard's.
- Ten dumps during a backlog showed an entry reading files under the lock, to compare late samples with the stored ones. In 16 dumps, entries held their shard's lock while they waited for the node's one lock on counts of series.
- Four dumps showed a list of a label's values going through all of a metric's values under the lock.

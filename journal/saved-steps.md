# Steps that outlast an upgrade and a crash

Summaries had two caches on disk. `steps` held [old panes](shelf.md) and was emptied at each start. `summaries` was a copy of everything, written only at a clean stop and
tied to a hash of the program. So each upgrade and each crash computed every long window again.

## What ties a step to a build

| Option | Outcome |
|---|---|
| A hash of the program | What there was. Always safe, and lost at every upgrade. |
| A hash of some packages' sources | Not built. Nearly every release touches the store or a kernel. |
| A number, and a test with a recorded hash for each | Not built. A developer can update the hash and leave the number. |
| **The hash of the results is the version** | Chosen (6f91ab11). The only way to pass the test is to change the meaning. A number beside it covers what the fixed samples miss. |

The 2,408 queries of the corpus, with every function and aggregation, give 177 distinct leaves once their selectors are made alike. They go through real summaries, not scans.
My first version hashed the packed bits of all data, and gave another hash under the race detector. Five leaves of `stddev` and `stdvar` differed in their NaNs, it seems by the compiler's order of operands.
That was on main for eight minutes. Bits are now hashed only for series with no NaN or infinity, and the results of all series as text. The hash is the same with AVX2 and FMA off.
The test runs only on amd64, since other compilers fuse operations.

What it cannot see: a fix for a rare case, for late samples or for upkeep. `revision` is raised by hand for those, and can be forgotten.

## One file

| Option | Outcome |
|---|---|
| Write `summaries` now and then | Not built. It would copy every step each time, 408 MB in the setting below. |
| Trust the checksum and stamp of each group, and check at the first read | Not built. A fault would show in a user's query, and stamps of two processes could meet. |
| **An index that names slabs by place and hash** | Chosen (f6dedd42). A restore reads each slab once, checks it, and leaves it where it is. |

Hashes give the safety, so no argument about the order of writes is needed. Two further things only keep the cache useful: the index holds its extents until the next one is synced,
and what a process inherited stays in its index until a part takes it, so that a second crash during warm-up loses nothing.
Saves in the background leave out the newest 70 minutes. Short windows, which are most, then cost nothing, and neither do most open panes.

The old file had a hole: a summary with no metric name could take saved steps that held a metric which had since moved away and been purged. No log entry marks a purge.
Now such a summary is not saved while a purge is due, and any removal on a shard ends its earlier savings. I removed four guards in turn (those two, the hashes, and the bound on later writes), and tests failed each time.

## Measurements

Three nodes, 16 shards, 2,000 series with 31 days at 2 minutes, and eight pinned 30-day panels at a step of 30 minutes. All members were killed and started, and each panel was loaded once as soon as a query
succeeded. Four cores of a machine that other work loaded heavily; the builds took turns on the same data. Each answer was compared with `exact=true`.

| three runs each | with the meaning only | with one file |
|---|---|---|
| median first load, ms | 156, 143, 142 | 57, 71, 64 |
| slowest (a quantile), ms | 281, 294, 269 | 253, 348, 296 |
| panels from summaries, of 8 | 0, 1, 0 | 8, 8, 8 |
| from the start until all summaries are reported as serving, s | 3.3, 3.3, 3.2 | 1.2, 1.1, 1.3 |
| warm-up on all nodes, core-seconds | 4.3, 4.8, 4.4 | 0.23, 0.23, 0.27 |

I did not time these panels on a cluster that had not crashed, so I cannot say how much of the 64 ms is the cold start.

A save of 200 summaries of 200 groups and 1,440 steps, with 408 MB in the file, wrote 6 MB and took 10 to 18 ms without its syncs. With them it took 990 ms the first time and 35 to 79 ms later.
Its effect at full load is not measured, and neither is a real power cut: tests mix old and new sectors instead.

## What is left

- A shard's marks of what was written blur beyond an hour, and a checkpoint merges those of all metrics. So a long absence, or one very late sample of any metric, can cost more steps than it must.
- A shard that is reloaded while the node runs could take steps from the current index. Today each saving is offered once, after a start.
- A deletion ends all of a shard's savings, whatever its metric and times.

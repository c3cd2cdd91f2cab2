# Old samples only in the bucket

## The problem

Thirteen months on three SSD copies cost about ten times one copy in a bucket. Three facts about the store stood in the way of simply reading its files from there.

1. Replicas checkpoint and merge at different moments, so their files differ. The bucket should have one copy.
2. `Apply` reads files under the shard's lock: every new series is looked up in all files, and late samples, pairs, OTLP and deletions read samples. Its result must be the same on all replicas, and must not wait for a network.
3. A record may use a timeline from anywhere earlier in its file, so a range of a file cannot be read alone.

The alternatives below were worked through on paper and never built, so they have no figures and no commits.

## What stays local

| option | outcome |
|---|---|
| nothing but a file's name and range | A returning series cannot learn of its earlier lives. Selections rely on each listing covering the ones before, and pairs on their turns. Every long query would need a pass over all catalogs first, and two more round trips. |
| the catalog, the table of series, and each series' span (chosen) | Selections, `recall` and deletions stay as they are. It costs 54 bytes a series on each replica: about 1% of a series that lives four hours at 4 s, but a quarter of one scraped every minute. |

The tables of a year do not stay in the page cache, and each new series probes all of them. With 200 stubs of 48,000 series, all cached, a new series took 70 to 76 µs under the lock.
A blocked Bloom filter in each stub made that 16 to 19 µs (three entries of 16,000 series each, with the filter's test switched off and on). I failed to measure it with a cold page cache.
Opening that shard took 480 kB of heap.

## Replacing a replica's files by the primary's

| option | outcome |
|---|---|
| log entries that force a file boundary on all replicas | Needs a checkpoint inside `Apply`, and forbids merges across boundaries. A new primary uploads a whole period again. |
| the list of remote files in the replicated state | A replica adopts a file later than the entry, so deletions and purges in between must be kept and replayed on it. |
| drop a file once its range of log indexes is in the bucket | Trusts the unsynced `holdings`, and straddling files still need cutting. |
| subtract by content (chosen) | Each replica downloads the object and removes what it finds there. One path serves the primary and the backups, merges of remote files, erasure after a deletion, and taking a file back. It costs three downloads of each object, and seven for a merge or an erasure. |

For the backup itself, a snapshot keeps the former primary's files and adds its own. They overlap by at most the files that straddle the change, and only a restore pays for subtracting.

## Late samples

| option | outcome |
|---|---|
| refuse samples before the local retention | Breaks backfills and moves of a metric. |
| store them unchecked, and let the first value win on reads | Acknowledges a value that never shows. A copy between replicas can also keep the wrong one of the two. |
| let `Apply` wait for the bucket | Stalls the shard, and gets its node dropped. |
| the primary looks them up and logs what it found (chosen) | Exact, and only a sample inside its own series' remote range ever waits. With a local retention, primaries decode each entry once more. |

## Reads

The store's read calls have no context, and a scan cannot be restarted in the middle of a batch. So a miss blocks, and `sched.Cores.Lend` frees a core for as long.
I first planned a twin selection that would run ahead of each query. Reading ahead from the misses themselves needs no change in any caller, so it also serves backfill, moves and backups.

Objects are written in parts of 64 KiB that repeat the timelines they need. The benchmark's 217 million remote samples take 210 MB there, tables included.
A part holds whole strips, so a panel with sparse windows still fetches all of a series' samples in a file. Parts by time would mend that.

[Performance](../docs/internals/costs.md#old-samples-in-the-bucket) has the results. Without a bucket, `BenchmarkAdHoc` took 418, 454 and 451 µs a query before, and 409, 430 and 442 after.
`BenchmarkNode` applied a sample in 88, 112 and 106 ns before, and in 114, 110 and 111 after, on a crowded machine.

## What went wrong

- The first benchmark gave 4.1 to 4.6 s cold, and 3.7 to 5.5 s with no bucket. After a crash both clusters computed the summary again, in 16 to 19 s. Its 158,000 series had just been loaded and were all still live,
  and a live series is evaluated at every step. That lasts 15 minutes after any import. The benchmark now waits for them to retire.
- A summary of `increase(x[6h])` measured each retired series over all time. So a recent dashboard read the bucket, and lost its summary while that was down. So did the check for a stale marker at the end of an imported series. I found both by reading the callers, after the cluster tests had passed.
- A backup looked for a manifest only once the horizon covered a whole file of its own. With a later checkpoint than the primary's, it kept its samples. That fits a cluster test which hung once, and then passed five runs.
- A replica took any lost object that the manifest did not name for damage of its own. The tester switched to an outdated copy of the bucket, and all three replicas withdrew the shard.
- Timing a request from its place in the queue would have made a slow link pass for an outage.

## Left open

- Nothing reads remote objects to look for damage. A query or a merge finds it.
- A metric that moves takes its whole history through its targets' disks.

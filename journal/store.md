# The store

All timings here are from a 32-core virtual machine shared with eight other builds (load average 15 to 45). Repeats of one benchmark
differed by up to 1.7 times, so only large ratios mean anything. Sizes are exact. `block-encoding.md` has the encoding race.

## The problem

Prometheus' TSDB was ruled out before we began: about 3 KB a series, and a conflicting late sample can replace an acknowledged one.
Two more needs shaped what replaced it. Replicas must give the same refs and rejects from the same log, whenever each checkpointed.
And a node has 1,024 shards of about 1,200 series in 100 metrics each, so any cost per (shard, metric) is nearly a cost per series.

The first version was sorted slices in memory (f01246b), landed so that the other parts could be built. 4cfa0e1 replaced it. The tests'
model is the same idea.

## Decisions

**A series is named by a hash of its labels.** With numbers, a series that retires and comes back must be linked to its earlier
numbers in every file. With a hash, nothing links them and a retired series needs no memory. It costs 20 bytes a series in each file.

**Labels are written once, when a series retires.** Files that each carry their labels would spend 152 bytes on 75 samples, more than
the samples take. They would also make every query remove duplicates across files. Live labels are in the checkpoint; a query reads
the live index, and only those catalogs that overlap its range.

**Refs follow from the state alone.** A new series takes the lowest free slot, and its generation is the shard's birth count. So no free
list or generation of a dead slot has to be saved, and a replica that restarted cannot differ from one that did not.

**The open buffer is read backwards.** A raw buffer is 16 bytes a sample, 600 bytes a series on average between checkpoints. A
compressed stream read forwards makes "the last minute", which summaries ask for all the time, cost the whole buffer. So each record
ends in a tag and says how to get the sample before. Neither alternative was built; the sums ruled them out. The price is a serial
decode: 300 to 410 ns for a cold last minute, where we had hoped for under 100.

**Labels are one Go string a series, not interned.** This departs from the aim of no pointers per series: the 128 bytes that a write
touches have none, but a parallel array has one. Interned labels must be rebuilt for every series of every query. Labels in an arena
would be pinned by the handles that summaries keep for hours. A full collection with 1.2 million series takes 30 to 32 ms, and a series
takes 479 bytes, of which labels are 152. Interning is the largest saving left. Values are interned where it pays: in the postings,
which are built for a label when a query first names it, and in the catalog.

**Checksums are checked on every read.** Checking a page once and remembering it would serve a bit that flips afterwards. CRC-32C
was 4% of decoding and 7% of a cold one-hour load. A damaged index can also hide a series, so a look-up that finds nothing checks the two
entries around the gap, which proves the absence. A test flips a bit in every byte of a shard, under a live reader and before a reopen.

**The garbage collector unmaps files.** Reads, exports and compaction hold a plain pointer, with no counts and no lock during disk
reads. Disk space comes back up to two minutes late.

**An aborted checkpoint keeps its file.** Samples move to the file whether or not it is published, so there is no way back to get
wrong. Compaction and retention use only published files and the published floor, because a failover may undo a sweep.

## What went wrong

- **A change list for each metric was 38% of Apply** (dc7937f). An entry of 75 samples touches dozens of metrics, at two cache misses
  each. Now samples within 10 s of the shard's newest share one list, and only late ones go to their metric's (9cc6e72). Apply went from
  187 to 108 ns a sample for entries of 75, and from 103 to 58 for entries of 600, though the machine was busier for the first figures.
  Small entries still miss the aim of 60.
- **Resends were quadratic.** We assumed that a resent sample is near the end of its buffer. Sending 20 minutes of history twice
  stalled a cluster for over 20 s. An entry now keeps a growing window of each series' stored samples (3a3d657): 4,306 ns a sample before,
  200 to 330 after. An entry with one old sample for each series still walks each buffer.
- **A histogram with an unknown schema could be written and never read.** The fuzzer found it in four seconds. It would have stopped the
  shard on every replica at its next checkpoint. Gateways check too, but the store now rejects it.
- **A lost manifest looked like an empty shard**, and opening it deleted the segments as strays. A directory is now born with a manifest.
- **A speed-up made every block read allocate** (9cc6e72, fixed in 8390fe8). The noise hid it from the benchmark, and a profile of a whole
  scan showed it. A test now counts allocations.
- **Retired series have no postings.** Selecting 1 of 15,000 takes 0.4 ms against 0.2 µs for live ones. Searching a page's bytes for
  the wanted value first gained little (517 to about 420 µs). A filter for each page, with its own checksum, is the next step if
  24-hour panels need it.

## Hardening

**Collisions.** XXH3 has known ways to build collisions, and two series with one key were merged silently. The key is now from
SHA-256, and a define that finds its key live compares the labels and is refused if they differ. Against a *retired* series there
is no comparison: it would scan the metric's catalog pages for each series that returns, and replicas that have compacted differently
must still agree. What is left is 2^96 work to hit another sender's retired series, or 2^48 to merge two of one's own. The cost of
SHA-256 was not measured; it is paid once for each define and at a restart. (The key later gave 16 of these bits to the order of
series: see `exact-path.md`.)

**Refs.** With the birth count as the generation, a shard that went back (all copies old, or written off) gave slot 0, generation 1
to another series, and a gateway's cached ref wrote into it. Dropping the gateway's refs at each epoch would be exact too, but would
resend the labels of every series on a failed node in the very minute that matters. So the generation is the epoch and the sweep
count: a slot is taken once between sweeps, and a shard that goes back goes on under a new epoch. One case remains: the controllers
and all nodes are put back to old disks while a gateway that they cannot hear keeps running. Restart the gateways after such a restore.

**Syncs.** I followed each cut of the log back to its syncs. Segment, shard folder, store folder and manifest are synced in that order
before `Publish` returns, and the log syncs its tail on opening. The gap was in `Open`: after a kill between a manifest's rename and
the folder's sync, the next process read the new manifest from the page cache, cut its log and deleted the older files, and a power
cut could then bring back the old manifest. `Open` now syncs first. The member's files and `raft.db` had the same gap. This was an
audit by reading, with one test that fails the sync; no test here drops unsynced writes.

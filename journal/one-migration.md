# Files, log and placement: one design for four needs

Four pieces of work each wanted to change what is on disk: catching up a returning node, scanning a scrape's series together, letting a hot
metric outgrow its shards, and deleting series. Done one at a time, users would migrate four times. This entry was written before any of them, to
settle what each may assume of the others. The entries that it links say what was then built and measured.

## What we knew

- The three replicas of a shard apply the same log, but checkpoint and compact at their own moments. Their files never match.
- One shard of full load's largest counter has 58,000 live series, and 5.3 million over 15 days. So anything that costs "the shard" costs gigabytes,
  and anything kept for each dead series costs a hundred times what it seems to in an hour's test.
- On 400 nodes the busiest used 2.8 times the median's CPU at full load, and 4.5 times at six times the queries. Series were balanced within 14%.
  The heat is in reads, not in the data.

## The rule

**The log is the only thing that replicas agree on. Files are each replica's own business. A series never changes its shard.**

| need | so it | and needs on disk |
|---|---|---|
| catch-up | sends log entries, kept for longer; only an empty or very old disk gets files | nothing new |
| scans | changes the layout inside a segment. Old segments are read as they are, until compaction rewrites them | one new segment version, with no step for the operator |
| hot shards | adds replicas that answer reads, and moves no series | one optional field in the map |
| deletion | is a log entry, applied alike everywhere, and a tombstone in the checkpoint until the files are rewritten | a new kind of entry, and an optional section |
| any decision about a sample (pairs, the series limit) | is made in the log or by applying it, never by one gateway's memory | optional sections likewise |

## What this rules out, and why

- **Identical files on all replicas**, by logging checkpoints and compactions. Catch-up and repair could then copy single files, and a scrub could compare checksums.
  But all three replicas would compact at the same moment, which is when a read most wants another replica to go to. And the files of 0.1.0 already differ, so
  the general case would be needed anyway.
- **Splitting a shard** under a new map version. It divides ingest and memory too, which more replicas do not. But a series' history would be on the parent and its
  future on a child, or 15 days of files must be rewritten at the split. Every reader, cache position, summary and backup would have to learn of generations,
  and one that did not would be silently partial. [Tiers](series-placement.md#the-choice) lost for that reason. Ingest is a fifth of a hot node's work, so it is not the part to divide.
- **A new placement function for old clusters.** For the same reason. A better one can be a field of the layout that only new clusters set.

Members of 0.1.0 and of this release cannot share a cluster, since an old replica cannot apply the new entries. Keeping both dialects for a rolling upgrade would have meant a switch
that turns each feature on once the last old member has gone. We chose one stop of the whole cluster instead, during which senders buffer.

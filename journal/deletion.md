# Deleting series

## The problem

An operator must be able to take a mistake out, and then write the right samples in its place. Three replicas, their summaries, the gateways'
caches and a node that was away must all agree afterwards. Reads have several fast paths, each of which opens files in its own way.

## Options

Only the last was built.

| option | why not, or why |
|---|---|
| a tombstone of matchers and times, for good | It hides the corrected samples too. |
| a tombstone for the files that exist at its index | Every path that reads a file must apply it, for ever, to serve a command that is rare. One that forgets gives a wrong answer. Merging and copying must track it as well. |
| hide the whole series in old files, and write what survives again | What survives may be 15 days of samples, in memory. |
| **rewrite the files when the entry is applied** | Reads know nothing of deletion. The price is a slow entry. |

A slow entry would stop all of a node's writes, on every replica at once. So the gateway first asks each replica to rewrite its files on the side,
and applying only swaps them in, after a checkpoint of the last seconds. That request is a cache and no part of the protocol: a replica that missed
it does the work when it applies the entry, and at worst is dropped for a while. It also finds a full disk before anything is logged, and the shards
that have nothing to delete, which then get no entry and keep their summaries.

- An entry is applied before it commits. So the published checkpoint keeps the old files until a later one replaces it, and compaction waits.
- Caches and summaries already handle a position that a shard cannot account for, after a failover. A shard now says so of any position before its last deletion.
  That recomputes more than it must, and took no new code on the read side.
- A copy keeps the receiver's files, which may hold deleted samples. The state lists each deletion's index and times, and the receiver gives up
  the files that overlap one which it has missed.
- A retired series' range in the catalog must be cut to exactly the samples that it keeps. Cutting at the deletion's bounds would leave it wider
  than the range of a later life, and selections rely on the later one covering it.

`TestDeletionsMatchTheModelWhateverReplicasCheckpoint` and `TestCopiesMatchTheModelThroughDeletions` ran 70 seeds each.

## Two holes found by reading

Both were then shown by a test that failed.

- A gateway sends the entry again when a primary is slow. The first try could arrive after the operator had written the right samples, and delete those. Each request now has a random id,
  and a shard keeps the ids of its deletions, even of one that found nothing. Ending the range at the time of the request would have been simpler, but corrected samples have old times.
- A deletion found series by their stored samples, so one whose only samples in range were still held by a pair's standby kept them.

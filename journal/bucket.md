# A backup in a bucket

## The problem

A backup went through one gateway, sample by sample: 45 hours to save 15 days of full load, and nine days to restore them. Issue 44 asked for a continuous backup by file.
docs/internals/bucket.md has the design and the figures. The options below lost on paper; none was built.

## Decisions

**Keys.** Content hashes alone are unsafe: a collector lists, pauses, and deletes a hash that a new primary has uploaded again. Leases or a grace period would make safety rest on clocks.
The manifest's number in the key makes "left behind" permanent. The price is one listing when a node needs a key for a hash that it has not seen.

**Create-if-absent is no compare-and-set once old manifests are deleted.** A paused writer can take a freed number. So a writer lists afterwards, and a collector keeps the head's objects whatever else it reads.

**Moves.** The first idea was that a source waits to save its release until the targets are saved. Two shards that swap metrics then wait for each other. A move cannot wait for the bucket either, since writes wait for the move.
So every manifest is written, a shard only withholds its *claim*, and the restore steps back. Consistent cuts are closed under taking the later manifest of each shard, so a claim once made stays true.

**A restore is an accepted loss.** `accept-loss` already had a view that trusts nobody and takes the best log. Making the bucket one more log took little in the protocol, and also refills lost shards.
Without that, accepting a loss would have saved an empty shard over 13 months. Founding a cluster from the bucket would have removed the need for equal `--shards` and for keeping senders away, but `up` founds by itself before `restore` can be run.

**Newest first was given up.** A shard opens whole. To open it with some files, every read would need a second floor that refuses instead of warning. With the same `--bucket`, remote files are not loaded, which bounds the wait by the local retention.

**The library.** gocloud.dev serves both schemes, but its folder driver does not sync, is exclusive only within a process, and skips what it cannot list. The folder store uses it only to read and delete.

## Figures

- Uploads: 281.7 CPU seconds against 277.9 in 30 minutes, so 1.4%, within a spread of -3% to +6% between spans. 421 MB went up for 84 million new samples, with the first merges of an hour of loaded history.
- A restore from S3 took the cluster 6.1 to 7.3 CPU seconds for 261 million samples in three copies: about 40 million a core and second. From a folder it did 200 million a second on four cores.
  The target of 500 million on 32 cores was **not measured**, since eight helpers shared the machine.

## What the simulation catches

Eleven bugs were planted in `chain`. Twelve seeds caught nine: collecting newer uploads, no delay, collecting past the settled manifest, a position going back, no check of the owner, no fence at a takeover,
always settled, not following awaited grids further, and no stepping back. No listing after a create, and a collector that trusts the oldest manifest alone, needed directed tests.
The replication simulation does not have seeds yet; only real processes test them.

## Wrong guesses

I took "the position is later" for "it has all that the head has". The independent tester broke that three ways, all outside the simulation's model:

| case | effect | now |
|---|---|---|
| a restore dies after its takeover, and the empty cluster restarts into a higher epoch | it erased the backup | a head has a lineage, and the simulation has the empty heir |
| every folder is put back, so epochs repeat | a head from the lost future passed for an ancestor | a head has a ballot; saving stops until `sync --overwrite` |
| a metric moves while the bucket is down, and then all disks are lost | `accept-loss` dropped the saved metric | those shards wait, and point to a restore |

SeaweedFS takes 15 s after its start before it stores a large object, and a second for each rival of a conditional write. That made the first contract test take seven minutes.
I did not see that the product did the same: every shard raced to claim a new prefix, so a first `sync` of 32 shards took 15 s to over 150 s. Now only shard 0 claims.

## A node that lacks the mount

Such a node saved on its own disk once it had led shard 0, and could give up old samples for those copies. Only `tidemark bucket` compared the folders. Now a node asks three nodes, the same for all, which identity they read,
and uses its folder only if most agree. That is three calls for each process and identity. The failure is an ordinary failed save, so `status` and both alerts show it.

An identity in the map would need a rule for who is right, and a command for a replaced folder. A majority of all nodes would take a million calls at a start of 1,000. A majority of each shard's replicas could put
different shards in different folders.

# An independent check of the bucket

A model that wrote none of the bucket listed its promises, read the code, and tested real processes against SeaweedFS and `file://`, on four cores of a crowded machine.

## The ledger

`TestGenerationsKeepAllThatWasReportedAsSaved` records each write and deletion with the time of its acknowledgement. Four teams send floats, native histograms, exemplars, a pair
and a second tenant, with churn, late samples, repeats and deletions. They check raw reads and a pinned panel as they go. A steady sender adds volume.

Each mishap joins a fault of a member (killed, paused, its incoming connections held, an empty or old disk, all killed) with one of the bucket (down, hanging, slow, full, lost replies,
writes that land up to 20 s late, short replies). Half come during a widening. Then the cluster is destroyed. One of another size is restored, with about half its members killed midway.
It must have all that was acknowledged before the last reported time, and nothing that was deleted before it. It then takes the load in turn.

| run | result |
|---|---|
| 12 seeds, with no local retention, an hour, and 5 to 15 s | 44 restores after 173 faults of members: nothing lost, resurrected or changed. 7,470 answers under load were right, and 191 were refused |
| of those, after the last fix | 6 restores |
| the largest | 5.4 million samples, each compared |
| the same teams, with every node's disk emptied and `accept-loss` | 10 of 10 kept all that was reported as saved |

One more run ended early, because the test asked a gateway that it had only just started. Its seed was run again once the test waited.

## Findings

The random runs found no bug. Seven of these came from reading the code for states that the simulation lacks, and forcing them. 4 and 9 turned up in those tests by chance.

| | trigger | effect | now |
|---|---|---|---|
| 1 | A restore dies between the takeover and its beginning. | The empty cluster saved itself over the backup. `restore` and `--check` then succeeded with no sample. | A shard follows only its own lineage. |
| 2 | All folders are put back from snapshots, so epochs are used again. | Saving stopped for good, or inherited files of the lost future: a restore lacked 240 samples and had 480 undone ones. | Saving stops and says why, until `sync --overwrite`. |
| 3 | `--bucket` moves to a copy that lacks the last offload. | Replicas took themselves for damaged, and the shard went down. | Only queries that need the object are refused. |
| 4 | A restore into 12 nodes. | The command failed although the restore had begun. | It succeeds, in one further run. |
| 5 | A metric is widened while the bucket is down, and then all disks are lost. | `accept-loss` dropped the whole saved metric, in the bucket too. | Those shards wait, and point to a restore. |
| 6 | A takeover with a missing remote object. | The restore claimed to be whole. | It names the object. |
| 7 | One node lacks the mount of a `file://` bucket. | `sync` succeeded, and the real folder had 8,464 of 18,856 samples. | `bucket` and `sync` fail. `status` and the alerts can still miss it. |
| 8 | As 2, with remote files. | `sync --overwrite` failed for ever. | It copies the object, if that still exists. |
| 9 | A backup replica checkpoints a few entries after its primary, and the shard goes idle. | Its file never left the disk, in 2 of 8 runs. | 0 of 8. |

Reading also showed that a cluster which took a prefix over with no `--local-retention` would follow `--bucket none`. It now inherits that the bucket is needed.

For 7, a random id in the owner record would cost no request. But manifests keep their owner, so ids could differ for ever after a folder was emptied during a save.
An object of its own, read at each save, heals itself.

## Promises that held

| promise | test |
|---|---|
| At most 15 minutes behind | `up --demo` with default periods for 25 minutes: at most 313 s |
| No write waits for the bucket | With the bucket hanging, 30 clients asking for old samples, a deletion and a widening, the slowest write took 253 ms. A late write among remote samples gets 503, as documented |
| A query is refused, never short | the ledger; look-ups of series; `backup` to a folder through an outage |
| Retention follows | Lowered twice with remote files: the objects went, and a restore brought no expired sample back |
| Rules and quotas follow | listed after each restore |
| A pair shows the same samples | compared after each restore with a cluster that has no bucket |
| Old disks | The controller, a gateway and a node got folders from before and from within a restore |
| Caches of the empty cluster end | 12 nodes and two gateways that had used hints |
| A folder of 0.3.0 | got a bucket and a local retention, and was restored with `--layout-of 0.3.0` and widened |

## Not tried

Amazon S3, objects large enough for multipart uploads, wrong clocks, a mount that hangs, three controllers, metadata, the state of alerts, and the issue's targets for speed.
Two live clusters on one prefix were left to the author's test.

# Old and live samples in one file

## The problem

A file left the disk when its newest sample was older than the local retention. During an import beside live writes every checkpoint has both kinds, so nothing left for 15 days: see [the bug](bugs/import-stays-on-the-nodes.md).

## Options

Only the last was built. The others lost on paper.

| option | why not |
|---|---|
| a checkpoint writes two files | It does not help files that exist already, or those whose samples come of age later. It changes the path of every checkpoint, and what a crash between the two files leaves. |
| each replica splits files in compaction | All three rewrite everything once more, and that takes room on a disk that the import has just filled. |
| the whole file leaves if most of it is old | Live samples would be read from the bucket, and the horizon would pass the present, so every write would need evidence. |
| **the primary offers the old part, and lists the rest beside it** | Replicas already keep whatever an object lacks, since their files differ from the primary's. So they needed no change, and no format did. It works in memory on a full disk. |

## What else it took

- **When to divide.** Dividing any file that the local retention cuts would rewrite it at every checkpoint while it ages. Only files that span over half the local retention are divided, at multiples of a sixteenth of it.
- **A loop.** A horizon brings a checkpoint. With a trickle of old samples that checkpoint would bring a horizon, every 5 s. So a small last file waits for the next checkpoint, and a trickle costs two checkpoints a period.
- **Merges.** Stubs and rests alternate, and merges took only neighbours. Each kind now merges across the other. Selections already cope with catalogs whose entries overlap.
- **Wrong guess: the old part keeps its file's level.** That level counts merges of live samples, so four stubs in a row seldom had the same. After 60 rounds a shard had 43 files. With level 0 it has under 30.
- **Expired parts.** If all old samples of a file are below the floor, no object would replace them and the file would be offered for ever. It is rewritten without them.
- **A bucket that is slower than the import** would still fill the disk. So a primary refuses writes of only old samples while its waiting files take more than its spare room. It goes by its own disk: every node leads some shards, and an import writes to all.
- The model's check of listings failed on a series with no sample in the range, which a selection gave and a listing did not. That is a sliver, and right. The new model tests allow it, and the older ones stay as they were.

## Measured

159 million samples into nodes with 64 MiB of disk, beside a live sender, with all processes on four busy cores. One run each.

| | the import | samples that had left at its end | longest wait of a live write |
|---|---|---|---|
| before, as reported | stuck at two thirds | at most 5% | 127 s |
| dividing | ended | 99% | 5 s |
| and pacing | ended | 95% | 6 s |

No live write got 503 in either run, so pacing showed no gain there. The cost is one more rewrite of each mixed file on the primary, and that its rest may be uploaded again.

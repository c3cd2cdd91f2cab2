# Recovery deletes on no guess, and each manifest has a spare

Three known losses lay beyond the fault model, but were Tidemark's own choices. Each had come out of the fix for the one before.

## The manifests

**Problem.** A manifest was the one object that nothing could replace. If the only save with a moved metric's copy was damaged, `restore --skip-damaged` took the move's sound shards back too, and a day later
refused the whole bucket. [Two fixes](bugs/damaged-head-drops-widened-history.md) had made the search for an earlier cut cleverer. A third would have had to accept a grid that lacks a copy.

**Rule.** Each manifest and owner record is stored twice, and a head that lacks a sound twin is saved again.

Only the last option was built. The others were reasoned, and the counts are of requests in the code.

| option | more requests for each save | why not |
|---|---|---|
| both copies in one object | 0 | The damage that was seen is an object cut short or zeroed, which takes both. |
| settle a move only once every target has saved twice | 0 | It mends one case. A damaged head still undoes its own shard's writes and deletions. |
| spares in a folder of their own, written with no check, as in the first trial | 1, and 1 more listing to collect them | A head whose first copy has gone is not listed, so the shard goes back in silence. A spare that failed stays missing. |
| repair a copy in place | 1 | A second way to write a manifest, with its own races against a collector and a paused writer. |
| **`NUMBER.spare` beside the first copy; save again if either is bad** | 1 | chosen |

One listing shows both copies, so the collector deletes spares with no new code, and a missing or short copy is seen at every save. A flipped bit keeps the size, so `bucket sync` and `restore --check` read both copies.
The owner's record never changes and every manifest has its content, so shard 0 does write that in place.

**Two traps.**

- If the first copy is damaged and the read of the spare times out, the error must be the timeout. Reporting the damage, as the trial did, lets a caller pass over a sound manifest. `TestAManifestIsNotPassedOverWhileItsSpareMayBeSound`.
- A shard that takes no writes never saves again, and it is exactly the one whose only save matters. So a head with no spare makes a save due. That is also how a bucket of 0.5.0 gets its spares after `upgrade finalize`.

**What stays.** Earlier releases' buckets have one copy, so the search past settled manifests stays, and its cost is now a stated limit.

**Checked** in the chain's simulation, which restores the bucket after every write while requests fail, pause and land late. With one copy of many heads damaged, every cut had all that was reported as saved.

## The deletion

**Problem.** 0.4.0 logged a deletion only on a metric's present shards. After a loss, a former shard repeated it if the metric's grid was of a later generation, on the guess that this grid descended from the deletion's.
If that move had been undone and the metric had moved twice since, [the guess deleted later samples](bugs/salvage-revives-deleted.md).

**Rule.** A former shard repeats a deletion only if its very move, or its position there, is known.

Either guess is wrong in some history, so the choice is by what can be undone. A deletion that comes back can be repeated, and a deleted sample cannot be brought back.
The cost is that series which 0.4.0 deleted can return after two moves and a loss. Deletions since 0.5.0 are logged on the former shards, and are not affected.

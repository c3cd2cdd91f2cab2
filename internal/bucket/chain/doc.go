// Package chain is the protocol by which shards are saved in a bucket. Its only I/O is an object.Store, and it starts no timer.
//
// Each shard has a chain of numbered manifests, and each manifest names the objects of one checkpoint. The manifest with the
// highest number is the head. Any number of writers and collectors may run at once, and may crash or pause at any point.
//
// # What it guarantees, and why
//
//  1. The head follows from the head before it. A writer reads head n and creates n+1, which fails if n+1 exists. The head is
//     never deleted. A writer that has paused may create a number that was deleted, but that number is no head.
//  2. The head's objects exist. An object's key ends in the number of the manifest for which it was uploaded, and manifest n
//     names only keys of n-1 and keys that end in n. So a key that a head has left behind is never named again, and a
//     collector may delete it at any later time.
//  3. The head goes back only by Overwrite: a writer follows only a position that is not after its own, and positions compare only within
//     a Lineage. So owning a prefix gives no right to replace what the owner has not loaded.
//  4. One cluster writes to a chain. Each manifest names its Owner, and a writer follows only its own cluster's manifests
//     and those of an earlier generation.
//  5. A Cut has every write that was acknowledged before the Settled time of all heads, and each series once. A manifest that
//     knows of a metric's new grid is in a cut only together with a whole copy on each shard of that grid.
//  6. No one copy of a manifest or of the owner's record matters, once an Append with Spare has returned nil.
//
// Clocks decide only how long the manifests before the head are kept.
package chain

// Package store keeps the samples, labels and metadata of a node's shards.
//
// A Shard is a state machine over its log. Apply takes entries in order, and its results depend on nothing but those
// entries, so replicas agree however they checkpoint and compact. Any sample at or above the floor is stored, in any
// order. The same value again counts once, and another value at that time is a conflict. Floats come back bit for bit.
//
// Apply writes to memory only. A checkpoint moves the samples to an immutable file, and publishing it makes it the
// state that Open returns to. The caller keeps the log after Durable, and replays it. In the background the store
// merges files, deletes those below the floor, and reads them all to look for damage. Every read checks checksums:
// damage gives ErrCorrupt, never a wrong or partial answer.
//
// Callers use one writer per shard, and do not overlap Open, Drop and Import.Commit for one id. Reads run in parallel
// with everything.
//
// # Terms
//
//   - A shard has several copies, on different nodes. The primary copy orders the entries of the log.
//   - The floor is the oldest time that retention keeps. Sample times are Unix milliseconds.
//   - A series' key is a hash of its labels. Files find a series by its key.
//   - A live series is in memory, in a numbered slot. Writes name it by a ref: the slot and a generation (batch.Ref).
//   - A sweep is a periodic log entry. A series that is idle for three sweeps retires: it frees its slot, and waits in limbo
//     until a checkpoint lists it in a file's catalog. A later write begins a new life of the series.
//   - Siblings are series of one metric and one target. Up to 16 siblings make a strip, in which each has a lane, so that
//     they share timestamps and are read together.
//   - A rewrite is any change to a series other than an append, such as a late sample. Summaries and caches ask for rewrites
//     to learn which of their results are out of date.
//   - A pair is several Prometheus servers that scrape the same targets. Each is a replica, and has its own stream of a series.
//   - A remote file keeps its samples only in the bucket (object storage).
//
// # Where to begin
//
//	shard.go, live.go, types.go             the state, and the handles that readers get
//	apply.go, define.go, late.go            writes
//	selection.go, read.go, stripreader.go   reads
//	checkpoint.go, compact.go, files.go     files
//	replicas.go                             pairs
//	import.go, export.go                    copying a shard between nodes
//	snapshot.go, remote.go                  the bucket
//	moves.go                                moving a metric to other shards
//
// # Subpackages
//
//	head       samples that are only in memory
//	block      one series' samples, packed
//	tile       a strip's samples, packed
//	segment    the immutable files
//	labelpool  the labels of live series
//	index      matchers over live series
//	change     what was written since a position
//	dedup      the choice among replicas that scrape one target
//	turn       its result, as a series keeps it
//	writers    detection of several OTLP processes that write one series
//	partcache  the disk cache of remote files
//	legacy     the rule of releases up to 0.3.0, which replays their logs
package store

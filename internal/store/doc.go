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
// This package is the path of a sample: define.go, apply.go, pack.go, checkpoint.go, compact.go, and read.go or strip.go. It is built of:
//
//	head       samples that are only in memory
//	block      one series' samples, packed
//	segment    the immutable files
//	shardfile  a shard's list of them
//	paged      the arrays of series and strips
//	labelpool  the labels of live series
//	index      matchers over live series
//	kept       the budget of what can be rebuilt
//	change     what was written since a position
//
// Each feature beside that path has a package, and a file of the same name here that connects the two:
//
//	pairs      which replica a series shows
//	claims     who writes an OTLP series
//	moves      metrics that change their shards
//	remote     snapshots, and files whose samples are in the bucket
//	exemplars  the node's budget for them
//	legacy     what releases up to 0.3.0 stored
//
// metadata.go does that for package descriptions. A feature names a series by its slot or key, and never sees how it is laid out.
package store

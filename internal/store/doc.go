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
// The parts:
//
//	head       samples that are only in memory
//	block      one series' samples, packed
//	segment    the immutable files
//	labelpool  the labels of live series
//	index      matchers over live series
//	change     what was written since a position
//	dedup      the choice among replicas that scrape one target
//	turn       its result, as a series keeps it
//	legacy     the rule of releases up to 0.3.0, which replays their logs
package store

// Package widen is the protocol that moves one metric to more shards while the metric is written and read. It has no I/O,
// goroutines or timers. Package write/host runs it, and package write/sim tests it over the replication protocol.
//
// A Move copies the whole metric from its present shards, the sources, to a Grid of other shards, the targets. The switch is a
// two-phase commit with presumed abort. The first source is the coordinator. Each step is a log entry that is safe to
// repeat, and is sent only after the step before has committed on all of its shards:
//
//	step              in the log of    reads go to  writes go to
//	Plan              the coordinator  sources      sources
//	Begin             each target      sources      sources
//	Load, many times  each target      sources      sources
//	Freeze            each source      sources      wait
//	the last Loads    each target      sources      wait
//	Decide or Cancel  the coordinator  sources      wait
//	Release           each source      either       wait
//	Open              each target      targets      targets
//	Finish            the coordinator  targets      targets
//
// A source that has been frozen for too long sends the coordinator Postpone, which voids that try of the switch unless Decide came
// first. The sources then get Thaw, and the targets keep their copies and catch up for the next try.
//
// After Cancel, each source and target gets Rollback. A shard that has given up a metric logs Shed until none of its series is
// live, and one that has lost steps to accept-loss takes part in a salvage, which salvage.go describes.
//
// # Driving it
//
// Every replica keeps a State beside its samples, changes it only by Apply, and asks it before each read, write and deletion.
// A shard's primary also keeps a Driver, and carries out its Calls. Gateways and the controller keep a Directory, which may be of any age.
//
// # What it guarantees, and why
//
//  1. At most one shard takes a series' writes, since targets open only after all sources have released. Once faults end,
//     exactly one does, without the controller: the coordinator's next primary resumes, and shards that wait ask the coordinator.
//  2. A shard that answers for a series has all its acknowledged samples, and no deleted ones. A target answers only after a
//     Load from each source that has stayed frozen, Loads bring only what has committed, and a deletion behind a Cursor cancels the move.
//  3. An answer counts each series once, since all of its shards answer under one Version of each metric.
//  4. No redirect or directory has a grid whose shards cannot answer, since only Release and Open publish a grid.
//  5. Nothing is released without a committed Decide. A replica applies entries before they commit, so Decide itself changes
//     nothing that a request can see.
package widen

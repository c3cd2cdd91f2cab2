// Package summary keeps the plan's summaries on the shards for which this node is warm.
//
// A summary's state on one shard is a part: its member series, their groups, and
// panes of stored steps. Each member has a watermark, and one rule ties them together:
//
//	A stored step holds the contributions of exactly those members whose
//	watermark is at or after it, unless the step is marked dirty for that group.
//
// A member's value at a step is final once it has a sample at or after that step,
// so upkeep moves the watermark that far and only ever adds to the panes. A read
// folds the panes and evaluates what lies past each watermark from raw samples.
// A late series thus costs its own evaluation, and not its group's. A series that
// has ended is folded past its last sample. Steps become dirty only if such a
// series comes back, a member breaks the beat by which a step was folded early
// (foresee.go), a sample is stored out of order, or the retention floor passes.
//
// Writes do no work here. A feed follows one metric on one shard, and every read
// first takes in the feed's new series and rewrites. So a read that is covered
// reflects every sample applied before it began, however far behind upkeep is.
// The clock only decides what is kept and covered, never what an answer holds.
//
// The parts of a feed share what they compute from a series: upkeep through a memo
// (memo.go), and backfill by running together (backfill.go). Watermarks and dirty
// steps are each part's own, so sharing changes what a fold costs and nothing else.
//
// A summary with no series on a shard has no part there. Nothing is kept on disk:
// a restarted node recomputes, while the other warm replica answers.
//
// Lock order: part.mu, then feed.mu or register.mu. warmer.mu is taken with none held.
package summary

// Package summary keeps the plan's summaries on the shards for which this node is warm.
//
// A feed follows one metric on one shard. Its roster numbers the series that any summary selects, knows how far each has got,
// and holds their recent values in columns, one for each expression and time. So a series is evaluated once for a step,
// however many summaries have it, and whether upkeep or a read needs it first.
//
// A summary's state on one shard is a part: a map from those numbers to groups, panes of stored steps, and a watermark. The few
// members that are late are laggards, with watermarks of their own. One rule ties them together:
//
//	A stored step holds the contributions of exactly those series whose
//	watermark is at or after it, unless the step is marked dirty for that group.
//
// A series' value at a step is final once it has a sample at or after that step, or has ended. Upkeep moves watermarks only
// that far, and only ever adds to the panes. A read folds the panes, and adds what lies past the watermarks. A late series thus
// costs its own evaluation, and not its group's. Steps become dirty only if an ended series resumes, a sample is stored out of
// order, or the retention floor passes.
//
// The newest pane is a table. Older ones are packed into slabs, which move to a file (slab.go, spill file.go).
//
// A dead series is a member only while it reaches an open step. After that it has no state, and counts as having the part's
// watermark. So backfill and repair select their series from the store (run.go).
//
// Writes do no work here. Every read first has its feed look at the shard, and takes in the news. So a read that is covered
// reflects every sample applied before it began, however far behind upkeep is. The clock only decides what is kept and covered,
// never what an answer holds.
//
// A summary with no series on a shard has no part there. A restarted node recomputes while the other warm replica answers,
// helped by what a clean stop has saved (save.go).
//
// Lock order: part.mu, feed.mu, roster.mu, the store's; part.mu, spill file.mu. warmer.mu is taken with none held.
package summary

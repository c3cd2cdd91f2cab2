// Package summary keeps the plan's summaries on the shards for which this node is warm.
//
// A feed follows one metric on one shard, and hands the store's news to the parts. A part is one summary on one shard: its
// series, their groups, and panes of stored steps. Live series are held as members, each of which is some lanes of a strip
// with one watermark. Nothing is kept for each live series. One rule ties a part together:
//
//	A stored step holds the contributions of exactly those series whose
//	watermark is at or after it, unless the step is marked dirty for that group.
//
// Upkeep moves a watermark only as far as the store calls the samples final (store.Progress), and only ever adds to the panes.
// A read folds the panes, and evaluates what lies past the watermarks. A late series thus costs its own evaluation, and not
// its group's. Steps become dirty only if the store reports a surprise or a rewrite, or if the retention floor passes.
//
// The newest pane is a table. Older ones are packed into slabs, which move to a file.
//
// A part keeps a retired series only while that reaches an open step. After that the series counts as having the part's own
// watermark. So backfill and repair select the retired series from the store.
//
// Writes do no work here. Every read first has its feed look at the shard, and takes in the news. So a read that is covered
// reflects every sample applied before it began, however far behind upkeep is. The clock only decides what is kept and covered,
// never what an answer holds.
//
// A summary with no series on a shard has no part there. A restarted node recomputes while the other warm replica answers,
// helped by what the last process has saved (saving.go).
//
// The files, by job:
//
//	following the plan   keeper, state, family, summary, moves, budget, holdings, spoil, metrics
//	a part's series      feed, news, slow, part, start, retired, resting, groups, intern, index, and package members
//	evaluating           eval, fold, scratch, and package memo
//	upkeep               upkeep, share, cadence, seal, standby
//	reads                read, visit, filter, column, lookups, open
//	backfill and repair  warmer, missed, backfill, repair, run, runroom, pass, remote
//	stored steps         panes, slab, tidy, spill
//	saved steps          meaning, root, saving, save, restore
//
// Lock order: part.mu, feed.mu, the store's; saver.mu, part.mu or savings.mu, spillFile.mu. warmer.mu is taken with none held.
package summary

package summary

import "harborline.example/tidemark/internal/plan/leaf"

const (
	// lazyEvery is the usual time between a part's upkeeps. Evaluating a strip has a fixed
	// cost, so two steps at once cost little more than one, and reads make up the difference.
	lazyEvery = 30_000
	// idleEvery takes its place while no read wants more than a few of the part's series. That is so
	// on the warm replica that is not asked, and for a summary of which each query picks some groups.
	idleEvery = 4 * lazyEvery
	// wideIdleEvery is for such a part with eagerSeries, whose series are most of those that are evaluated.
	wideIdleEvery = 2 * idleEvery
	// An idle part saves up no more than mostIdleSteps. More would save little of the fixed cost, and would take a core for
	// long stretches before the planner has heard what they cost.
	mostIdleSteps = 24
	// attentiveFor is how long after a read of manySeries a part is not idle.
	attentiveFor = 120_000
	manySeries   = 64
	// grace is how overdue a part's upkeep may be before its coverage stops growing.
	grace = 45_000

	// A part that has so many series and is being read seals each step as soon as it can.
	eagerSeries = 512
	eagerStep   = 10_000  // with shorter steps, most series are behind the last one at any time
	longReach   = 600_000 // a window this long about doubles the cost of a series
	// It begins so long before the step. Most steady series are final by then, and a dashboard asks for the step at once.
	lead = 1000
	// It tries again while more than one in so many series is waiting for the sample that ends the step.
	waitingShare = 64

	// A smaller part with promptSeries that is being read seals each step once, when nearly all series are final. Upkeep evaluates
	// a strip once for all its summaries, and each read would for itself.
	promptSeries = 16
	// It waits for between settle and twice that, by its shard.
	settle = 1000
)

// weigh returns a number of series, or fewer if a long window makes each costly to evaluate.
func (s *summary) weigh(series int) int { return max(series/int(1+s.leaf.Reach/longReach), 2) }

// idle reports whether no read has lately wanted the stored steps of many series, or only a stray one.
func (p *part) idle(now int64) bool { return now-p.lastRead.Load() >= attentiveFor || p.standsBy(now) }

// followsStepsLocked reports whether the part's upkeep comes at each step, given how many series that takes.
func (p *part) followsStepsLocked(now int64, series int) bool {
	w := p.summary.window
	return w.Until == 0 && w.Step >= eagerStep && p.series >= p.summary.weigh(series) && !p.idle(now)
}

func (p *part) eagerLocked(now int64) bool { return p.followsStepsLocked(now, eagerSeries) }

// nextUpkeepLocked returns when to seal again, given how many series wait. Lazy upkeep falls on the feed's
// own beat, so that all of a metric's summaries read its samples at one time.
func (p *part) nextUpkeepLocked(now int64, waiting int) int64 {
	w, earliest := p.summary.window, now+1
	untilStep := min(p.sealed+w.Step-p.tended, idleEvery)
	beat := int64(lazyEvery)
	switch {
	case p.eagerLocked(now) && waiting > p.series/waitingShare:
		return now + max(min((p.tended-p.sealed)/2, untilStep-lead), 1)
	case p.eagerLocked(now):
		return now + max(untilStep-lead, 1)
	case p.followsStepsLocked(now, promptSeries):
		delay := settle + p.feed.phase%settle
		if p.tended < p.sealed+delay { // It has come too soon for the slower series.
			return now + p.sealed + delay - p.tended
		}
		return now + min(untilStep+delay, idleEvery)
	case p.idle(now) && p.series >= eagerSeries && w.Step > 0:
		beat = wideIdleEvery
	case p.idle(now) && p.series > 0, w.Step == 0, p.series == 0 && len(p.groups) > 0:
		beat = idleEvery
	case w.Until == 0 && w.Step > lazyEvery:
		earliest = max(earliest, now+untilStep)
	}
	for w.Until == 0 && w.Step > 0 && beat > max(lazyEvery, mostIdleSteps*w.Step) {
		beat /= 2
	}
	return earliest + leaf.Mod(p.feed.phase-earliest, beat)
}

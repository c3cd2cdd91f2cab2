package summary

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/plan"
)

// The planner admits a summary on an estimate of its upkeep, which can be a hundred times too low. So a node keeps to its share
// of the cores by itself: the summaries whose measured upkeep fits the share are always tended, and the others get only the time
// that is left. One that is held back stops covering the present, as after any late upkeep, and its figure tells the planner why.

const (
	// trialLength is how long a part is worked on, although no time is left, to give its summary a first figure.
	trialLength = 5 * time.Millisecond
	// firstFigureAfter is the shortest time over which upkeep is measured.
	firstFigureAfter = 15_000
	// savedUp bounds by how much unused time lets one minute pass the share.
	savedUp = 15 * time.Second

	unlimited = time.Duration(math.MaxInt64)
)

// A timeShare accounts for a node's time for upkeep. It saves up at most savedUp's worth, and owes at most a minute's.
type timeShare struct {
	perMinute time.Duration // 0 is no limit
	left      atomic.Int64  // nanoseconds
	earnedAt  int64
}

// earn adds the time that has come due. No upkeep may be running.
func (ts *timeShare) earn(now int64) {
	most := int64(ts.perMinute)
	minutes := min(float64(max(now-ts.earnedAt, 0))/float64(time.Minute.Milliseconds()), 2)
	ts.left.Store(min(max(ts.left.Load(), -most)+int64(minutes*float64(most)), most/int64(time.Minute/savedUp)))
	ts.earnedAt = now
}

// allot says which summaries fit the share: pinned ones first, draining ones last, and otherwise the oldest.
func (ts *timeShare) allot(st *state) {
	var total time.Duration
	for _, s := range st.summaries {
		figure := time.Duration(s.upkeep.Load())
		s.fits = figure > 0
		total += figure
	}
	if ts.perMinute == 0 || total <= ts.perMinute {
		return
	}
	rank := func(def *plan.Summary) int {
		switch {
		case def.State == plan.Draining:
			return 2
		case def.Pinned:
			return 0
		}
		return 1
	}
	free := ts.perMinute
	for _, def := range slices.SortedStableFunc(slices.Values(st.defs), func(a, b *plan.Summary) int { return cmp.Compare(rank(a), rank(b)) }) {
		s := st.summaries[def.ID]
		if s == nil {
			continue
		}
		if figure := time.Duration(s.upkeep.Load()); figure <= free {
			free -= figure
		} else {
			s.fits = false
		}
	}
}

// timeFor returns how long a part may be worked on now.
func (k *Keeper) timeFor(p *part, now int64) time.Duration {
	s := p.summary
	// A figure does not cover the backlog of a part that was held back for long.
	hasBacklog := s.heldAt.Load()-p.due.Load() > lazyEvery
	if k.share.perMinute == 0 || (s.fits && !hasBacklog) {
		return unlimited
	}
	left := time.Duration(k.share.left.Load()) / time.Duration(k.cfg.Cores.Count()) // Several workers draw on it at once.
	switch {
	case left > trialLength:
		return left
	case s.upkeep.Load() == 0 && s.accounted != 0 && now-s.accounted >= firstFigureAfter:
		return trialLength
	}
	return 0
}

// holdBack leaves a part due. owed is how long the rest of its upkeep would take, or 0 if that is not known.
// A part that is too far behind to catch up starts again once there is time.
func (p *part) holdBack(now int64, owed time.Duration) {
	p.summary.heldAt.Store(now)
	p.summary.owed.Add(int64(owed))
	if due := p.due.Load(); now-due > maxClockLeap {
		p.fail()
		p.due.Store(due)
		p.summary.lapsed.Store(true)
	}
}

package summary

import (
	"context"
	"sync"
	"time"

	patterns "harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store"
)

// A feed matches its news under its lock, on the keeper's tick or for a read of any of its summaries. Slow matchers get one
// slowShare of the time there, and slowBurst at once. A part whose news is not matched becomes blind: it answers nothing, and
// is started again by the worker for slow matchers.
const slowShare, slowBurst = 10, 200 * time.Millisecond

// An allowance is the time that all of a node's slow matchers have left.
type allowance struct {
	mu     sync.Mutex
	paidAt time.Time // when what they have taken so far will have been earned
}

// spend runs work, unless there is no time left.
func (a *allowance) spend(work func()) bool {
	a.mu.Lock()
	left := time.Until(a.paidAt) < slowShare*slowBurst
	a.mu.Unlock()
	if !left {
		return false
	}
	began := time.Now()
	work()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.paidAt.Before(began) {
		a.paidAt = began
	}
	a.paidAt = a.paidAt.Add(slowShare * time.Since(began))
	return true
}

// selects reports whether some news may concern s, and whether it can be told all the same.
func (s *summary) selects(n *news) (may, sure bool) {
	lset := n.Series.Labels()
	if !s.leaf.Slow() {
		return matches(s.leaf.Matchers, lset), true
	}
	for _, m := range s.leaf.Matchers {
		if !leaf.IsSlow(m) && !m.Matches(lset.Get(m.Name)) {
			return false, true
		}
	}
	if n.Kind == store.Surprise || n.Kind == store.Retirement { // A part passes over those of series that are no members.
		return true, true
	}
	var err error
	began := time.Now()
	withinBurst := func() error {
		if time.Since(began) > slowBurst {
			return context.DeadlineExceeded
		}
		return nil
	}
	if !s.slow.spend(func() { may, err = patterns.Selects(s.leaf.Matchers, lset, withinBurst) }) || err != nil {
		return true, false
	}
	return may, true
}

// makeBlind is for a part that lacks some news. The caller holds its lock or its feed's.
func (p *part) makeBlind() {
	if !p.blind.Swap(true) {
		p.setCold(true)
		p.due.Store(p.summary.clock.Load() + pollEvery)
	}
}

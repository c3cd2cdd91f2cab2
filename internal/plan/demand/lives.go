package demand

import (
	"time"

	"harborline.example/tidemark/internal/plan"
)

// Life is what a gateway remembers of an active summary. A new leader goes on from it, so that leaders who change often
// still remove what is unused. It holds a length of time, so no two clocks are compared.
type Life struct {
	ID   plan.ID
	Idle time.Duration // since it last answered there, or else since the gateway first saw it active
}

// lives follows the plan's active summaries. It is guarded by Table.hitsMu.
type lives struct {
	plan *plan.Plan
	of   map[plan.ID]*life
}

type life struct {
	changed uint64 // the version that made it active
	used    time.Time
}

// follow takes in the plan, which may be nil, and the hits that have not been reported yet.
func (ls *lives) follow(p *plan.Plan, hits map[plan.ID]*Hit, now time.Time) {
	if p != nil && p != ls.plan {
		next := make(map[plan.ID]*life, len(p.All()))
		for _, s := range p.All() {
			if s.State != plan.Active {
				continue
			}
			if next[s.ID] = ls.of[s.ID]; next[s.ID] == nil || next[s.ID].changed != s.Changed {
				next[s.ID] = &life{changed: s.Changed, used: now}
			}
		}
		ls.plan, ls.of = p, next
	}
	for id := range hits {
		if l := ls.of[id]; l != nil {
			l.used = now
		}
	}
}

// Lives returns the life of each active summary, as of the last Digest.
func (t *Table) Lives() []Life {
	now := t.cfg.Now()
	t.hitsMu.Lock()
	defer t.hitsMu.Unlock()
	all := make([]Life, 0, len(t.lives.of))
	for id, l := range t.lives.of {
		all = append(all, Life{ID: id, Idle: now.Sub(l.used)})
	}
	return all
}

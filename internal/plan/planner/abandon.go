package planner

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/plan"
)

// When an operator stops a runaway query, its misses may already have earned it summaries, and warming them would put the same
// load on the nodes again. OpAbandon drops the query's demand, and removes its summaries unless they are warm or have answered.

// OpAbandon stays queued for abandonAtLeast, until the gateway's last report of the query has come. It stays for up to
// abandonAtMost until the summaries are deleted, for which every member must first know that they drain. Meanwhile the query's
// demand is ignored.
const abandonAtLeast, abandonAtMost = 3 * time.Second, Interval

// unprovenLocked returns the summaries of these shapes that have never answered, and were not warm at the last round.
func (pl *Planner) unprovenLocked(p *plan.Plan, shapes []Shape) (ids []plan.ID) {
	for _, sh := range shapes {
		for s := range p.Serving(sh.leaf) {
			u := pl.usage[s.ID]
			if !p.Policy.Frozen && !s.Pinned && plan.MadeFor(s.Leaf, sh.leaf) && u != nil && u.hits == 0 && !u.succeeded {
				ids = append(ids, s.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// doomedLocked returns the summaries that OpAbandon will delete, with those of a version that is just being committed.
func (pl *Planner) doomedLocked(p *plan.Plan, shapes []Shape) []plan.ID {
	ids := pl.unprovenLocked(p, shapes)
	if pl.made.Version > p.Version {
		for _, c := range pl.made.Changes {
			if c.Kind == plan.Add && slices.ContainsFunc(shapes, func(sh Shape) bool { return plan.MadeFor(c.Leaf, sh.leaf) }) {
				ids = append(ids, c.ID)
			}
		}
	}
	return ids
}

// abandon takes one step of an OpAbandon, and queues the command again if more may be needed. A query that is asked again later
// earns its summaries anew.
func (r *planRound) abandon(c Command) {
	r.dropWants(c.shapes())
	left := r.unprovenLocked(r.plan, c.shapes())
	for _, id := range left {
		if s := r.plan.Get(id); s.State == plan.Active {
			r.evict(s, "an operator has stopped its query")
		} else if r.usage[id].evicted {
			r.finishDraining(s, r.usage[id], r.appliedEverywhere())
		}
	}
	if age := r.now.Sub(c.asked); age < abandonAtLeast || (len(left) > 0 && age < abandonAtMost) {
		r.commands = append(r.commands, c)
	}
}

func (r *planRound) dropWants(shapes []Shape) {
	for _, w := range r.wants.ripe.Values() {
		if slices.ContainsFunc(shapes, func(sh Shape) bool { return plan.MadeFor(w.leaf, sh.leaf) }) {
			r.wants.ripe.Remove(w.Key)
		}
	}
}

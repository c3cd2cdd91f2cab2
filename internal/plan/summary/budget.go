package summary

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidemark/internal/plan"
)

// A summary that was evicted is tried again when it looks as if it would fit, but not
// before a wait that doubles each time: its size is known only up to where it was stopped.
const (
	firstRetry = 10_000
	lastRetry  = 30 * 60_000
)

// plannerPatience is how long a node a little over its limit waits for the planner to make room. Only the planner knows what each
// summary saves, and what one node drops is kept in vain by all the others.
const plannerPatience = 25_000

type eviction struct {
	out     bool // it is not kept at present
	broken  bool // it is out for a panic, not for its size
	bytes   int64
	wait    int64
	retryAt int64
}

// Budget returns the bytes that summaries may use at present.
func (k *Keeper) Budget() int64 { return k.cfg.Budget + k.spare.Load() }

// Bytes returns what summaries take at present.
func (k *Keeper) Bytes() int64 { return k.bytes.Load() }

// limit is where warm-up stops. It lies above all that the planner grants, and the rest of the budget is slack for the runs
// of backfill that are under way by then.
func (k *Keeper) limit() int64 { return k.Budget() - k.Budget()/6 }

func (k *Keeper) overBudget() bool { return k.bytes.Load() > k.limit() }

// enforceBudget decides which summaries must go and which may come back, and reports whether there are any.
func (k *Keeper) enforceBudget(st *state) bool {
	if now := st.clock.Load(); !k.overBudget() {
		k.fitted = now
	} else {
		urgent := now-k.fitted > plannerPatience || k.bytes.Load() > k.Budget()-k.Budget()/12
		return k.evict(st, k.bytes.Load()-k.limit()+k.limit()/32, urgent)
	}
	room, acted := k.limit()-k.bytes.Load(), false
	for id, e := range k.evictions {
		switch need := e.bytes; {
		case st.plan != nil && !st.plan.Has(id):
			delete(k.evictions, id)
		case e.out && e.retryAt <= st.clock.Load() && need <= room && !st.drains(id):
			e.out, room, acted = false, room-need, true
			k.evictions[id] = e
		}
	}
	return acted
}

// evict frees excess bytes, and reports whether it freed any. It takes the draining summaries, whose room the planner has given away.
// If that is urgent it goes on with those that are large and have few series for their size. One that is still warming counts four
// times: nobody is served by it yet, and it has some way to grow.
func (k *Keeper) evict(st *state, excess int64, urgent bool) (acted bool) {
	type candidate struct {
		*summary
		size   int64
		weight float64
	}
	var all []candidate
	for _, s := range st.summaries {
		c := candidate{summary: s, size: s.bytes.Load()}
		switch c.weight = float64(c.size) * float64(c.size) / float64(s.series.Load()+1); {
		case c.size == 0:
			continue
		case st.drains(s.id):
			c.weight = math.Inf(1)
		case !urgent:
			continue
		case s.cold.Load() > 0:
			c.weight *= 4
		}
		all = append(all, c)
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(b.size, a.size), cmp.Compare(b.id, a.id))
	})
	for _, c := range all {
		if excess <= 0 {
			break
		}
		k.putOut(st, c.id, eviction{bytes: c.size})
		if excess, acted = excess-c.size, true; !st.drains(c.id) {
			k.cfg.Logger.Warn("the summary budget is full, so a summary loses its coverage", "summary", c.id, "bytes", c.size, "budget", k.Budget())
			k.metrics.evictions.Inc()
		}
	}
	return acted
}

// putOut stops keeping a summary, for twice as long as the last time.
func (k *Keeper) putOut(st *state, id plan.ID, e eviction) {
	e.out, e.wait = true, min(max(2*k.evictions[id].wait, firstRetry), lastRetry)
	e.retryAt = st.clock.Load() + e.wait
	k.evictions[id] = e
}

func (st *state) drains(id plan.ID) bool {
	i, ok := slices.BinarySearchFunc(st.defs, id, func(s *plan.Summary, id plan.ID) int { return cmp.Compare(s.ID, id) })
	return ok && st.defs[i].State == plan.Draining
}

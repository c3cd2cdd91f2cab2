package summary

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/plan"
)

// A summary that was evicted is tried again when it looks as if it would fit, but not
// before a wait that doubles each time: its size is known only up to where it was stopped.
const (
	firstRetry = 10_000
	lastRetry  = 30 * 60_000
)

// plannerTimeout is how long a node a little over its limit waits for the planner to make room. Only the planner knows what each
// summary saves, and what one node drops is kept in vain by all the others.
const plannerTimeout = 25_000

type eviction struct {
	out     bool // it is not kept at present
	broken  bool // it is out for a panic, not for its size
	bytes   int64
	wait    int64
	retryAt int64
}

// Budget returns the bytes that summaries may use at present.
func (k *Keeper) Budget() int64 { return k.cfg.Budget + k.spare.Load() }

func (k *Keeper) followSpare() {
	if k.cfg.Spare != nil {
		k.spare.Store(k.cfg.Spare())
	}
}

// Bytes returns what summaries take at present.
func (k *Keeper) Bytes() int64 { return max(k.bytes.Load(), 0) }

// limit is where warm-up stops. It lies above all that the planner grants, and the rest of the budget is slack for the runs
// of backfill that are under way by then.
func (k *Keeper) limit() int64 { return k.Budget() - k.Budget()/6 }

func (k *Keeper) overBudget() bool { return k.bytes.Load() > k.limit() }

// mustNotWarm reports whether memory is short. A selection builds the store's indexes, which no summary is charged for.
func (k *Keeper) mustNotWarm() bool { return k.overBudget() || k.bytes.pool.ProcessFree(true) < 0 }

// mustEvict reports whether the summaries are too far over their limit to wait for the planner.
func (k *Keeper) mustEvict() bool { return k.bytes.Load() > k.Budget()-k.Budget()/12 }

// enforceBudget decides which summaries must go and which may come back, and reports whether there are any.
func (k *Keeper) enforceBudget(st *state) bool {
	now := st.clock.Load()
	if !k.overBudget() {
		k.fitted = now
	} else {
		urgent := now-k.fitted > plannerTimeout || k.mustEvict()
		return k.evict(st, k.bytes.Load()-k.limit()+k.limit()/32, urgent)
	}
	capacity := k.limit() - k.bytes.Load()
	acted := false
	for id, e := range k.evictions {
		switch need := e.bytes; {
		case st.plan != nil && !st.plan.Has(id):
			delete(k.evictions, id)
		case e.out && e.retryAt <= st.clock.Load() && need <= capacity && !st.drains(id):
			e.out = false
			capacity = capacity - need
			acted = true
			k.evictions[id] = e
		}
	}
	return acted
}

// A standing says how much a node would lose with a summary. The lowest go first.
type standing int

const (
	draining standing = iota // the planner has given its room away
	warming                  // and it has answered nothing yet
	unread                   // or read only on the other warm replica
	resting
	busy
)

// A summary is busy for busyFor after an answer, and then resting for as long as a repeated query may pause.
const busyFor, restingFor = 30_000, 5 * 60_000

func (st *state) standing(s *summary) standing {
	switch idle := st.clock.Load() - s.answered.Load(); {
	case st.drains(s.id):
		return draining
	case idle <= busyFor:
		return busy
	case idle <= restingFor:
		return resting
	case s.cold.Load() > 0:
		return warming
	}
	return unread
}

// evict frees excess bytes, and reports whether it freed any. Unless that is urgent it takes only draining summaries.
// Of one standing, those go first that are large and have few series for their size. But of the unread it is the newest,
// since the planner, which knows their use on all replicas, has had time to weigh the others.
func (k *Keeper) evict(st *state, excess int64, urgent bool) (acted bool) {
	type candidate struct {
		*summary
		standing standing
		size     int64
		weight   float64
	}
	var all []candidate
	for _, s := range st.summaries {
		c := candidate{summary: s, standing: st.standing(s), size: s.bytes.Load()}
		if c.standing != unread {
			c.weight = float64(c.size) * float64(c.size) / float64(s.series.Load()+1)
		}
		if c.size > 0 && (urgent || c.standing == draining) {
			all = append(all, c)
		}
	}
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.standing, b.standing), cmp.Compare(b.weight, a.weight), cmp.Compare(b.id, a.id))
	})
	for _, c := range all {
		if excess <= 0 {
			break
		}
		k.putOut(st, c.id, eviction{bytes: c.size})
		excess, acted = excess-c.size, true
		if c.standing != draining {
			k.cfg.Logger.Warn("the summary budget is full, so a summary loses its coverage", "summary", c.id, "bytes", c.size, "budget", k.Budget())
			k.metrics.evictions.Inc()
			k.interner.forget() // or it would keep the summary's labels, which no budget counts any more
		}
	}
	return acted
}

// putOut stops keeping a summary, for twice as long as the last time.
func (k *Keeper) putOut(st *state, id plan.ID, e eviction) {
	e.out = true
	e.wait = min(max(2*k.evictions[id].wait, firstRetry), lastRetry)
	e.retryAt = st.clock.Load() + e.wait
	k.evictions[id] = e
}

func (st *state) drains(id plan.ID) bool {
	i, ok := slices.BinarySearchFunc(st.defs, id, func(s *plan.Summary, id plan.ID) int { return cmp.Compare(s.ID, id) })
	return ok && st.defs[i].State == plan.Draining
}

package summary

import (
	"math"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
)

// ChangedHoldings returns the holdings that differ notably from what it last returned. Once a summary is serving, its coverage
// slides with its window, which is not a change.
func (k *Keeper) ChangedHoldings() (out []plan.Holding) {
	k.workOnAll(func() { out = k.changedHoldings() })
	return out
}

// AllHoldings accounts for the summaries that have a warm shard here.
func (k *Keeper) AllHoldings() (out []plan.Holding) {
	k.workOnAll(func() {
		st := k.state.Load()
		for _, fam := range st.families {
			started := fam.started()
			for _, s := range fam.summaries {
				out = append(out, s.holding(fam, started))
			}
		}
		for id, r := range st.refused {
			out = append(out, r.holding(id))
		}
	})
	return out
}

func (r refusal) holding(id plan.ID) plan.Holding {
	return plan.Holding{ID: id, OverBudget: r.overBudget, From: math.MaxInt64, Bytes: r.bytes}
}

func (k *Keeper) changedHoldings() []plan.Holding {
	k.reportMu.Lock()
	defer k.reportMu.Unlock()
	st := k.state.Load()
	var out []plan.Holding
	for _, fam := range st.families {
		started := fam.started()
		for _, s := range fam.summaries {
			if h := s.holding(fam, started); differs(s.reported, h) {
				s.reported = h
				out = append(out, h)
			}
		}
	}
	old := k.reported
	for id, r := range st.refused {
		if was, ok := old.refused[id]; !ok || was != r {
			out = append(out, r.holding(id))
		}
	}
	k.reported = st
	if old == st || st.plan == nil {
		return out
	}
	if st.own == old.own {
		return out
	}
	for _, def := range old.defs {
		if st.plan.Has(def.ID) && !st.has(def.ID) { // its shards have moved away, so this node holds nothing back
			out = append(out, plan.Holding{ID: def.ID, Serving: true, From: math.MinInt64})
		}
	}
	return out
}

func (st *state) has(id plan.ID) bool {
	_, refused := st.refused[id]
	return refused || st.summaries[id] != nil
}

func (s *summary) holding(fam *family, started uint64) plan.Holding {
	h := plan.Holding{
		ID: s.id, From: s.start(), Bytes: s.bytes.Load(), Series: s.series.Load(), Groups: s.groups.Load(), Upkeep: time.Duration(s.upkeep.Load()),
	}
	from := int64(never)
	if s.seq > started {
		from = math.MaxInt64
	}
	for i := 0; s.cold.Load() > 0 && from < math.MaxInt64 && i < len(fam.feeds); i++ {
		if f := fam.feeds[i]; !f.followsCopy() {
			from = max(from, f.coveredFrom(s))
		}
	}
	h.From = max(h.From, from)
	h.Serving = from == never
	return h
}

// coveredFrom returns where a summary's coverage begins on the feed's shard, or MaxInt64. It returns never if nobody need wait
// for it, because it is whole, others keep it, or the replica that gateways prefer is the one that counts.
func (f *feed) coveredFrom(s *summary) int64 {
	p, followed := f.part(s)
	if !followed && f.keeps(s) {
		return math.MaxInt64
	}
	if p == nil || !p.cold.Load() || p.spare() {
		return never
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	if !p.usableLocked() {
		return math.MaxInt64
	}
	return p.from
}

func differs(a, b plan.Holding) bool {
	far := func(x, y, slack int64) bool { return max(x, y)-min(x, y) > slack+min(x, y)/4 }
	return a.ID != b.ID || a.Serving != b.Serving || a.OverBudget != b.OverBudget || (!b.Serving && a.From != b.From) ||
		far(a.Bytes, b.Bytes, 16<<10) || far(a.Series, b.Series, 0) || far(a.Groups, b.Groups, 0) ||
		far(int64(a.Upkeep), int64(b.Upkeep), int64(time.Millisecond+a.Upkeep/2))
}

// Warm lists, in order, the shards on which every summary that existed when the shard was opened here has covered its
// window. Later ones do not count, since under churn one of them is always warming. A shard stays listed until it is reloaded.
func (k *Keeper) Warm() []cluster.ShardID { return k.warmExcept(nil) }

func (k *Keeper) warmExcept(lacks Lacks) []cluster.ShardID {
	st := k.state.Load()
	var warm []cluster.ShardID
	feeds := st.feeds
	for _, sh := range st.shards {
		ready := sh.store != nil && !sh.allotment.Load().isNone()
		for ; len(feeds) > 0 && feeds[0].shard == sh; feeds = feeds[1:] {
			ready = ready && (sh.warm.Load() || feeds[0].warm(sh.owed, lacks))
		}
		if ready {
			if len(lacks[sh.id]) == 0 {
				sh.warm.Store(true)
			}
			warm = append(warm, sh.id)
		}
	}
	return warm
}

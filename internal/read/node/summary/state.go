package summary

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/node/kernel"
)

// Everything is started again if the clock moves further than this between two ticks.
const (
	// maxClockFall is measured from the highest reading, since windows never move back. It is less than margin.
	maxClockFall = 60_000
	// maxClockLeap bounds the steps that upkeep must make up for. Unlike warm-up, it works on every step that
	// was passed over, inside the window or not, and meanwhile holds up reads and the next plan version.
	maxClockLeap = 600_000
)

// state is what the keeper holds under one plan and one map. It is immutable, and a tick replaces it.
type state struct {
	clock      *atomic.Int64
	plan       *plan.Plan
	clusterMap *cluster.Map
	own        *plan.Subset         // of the summaries that can have series on the warm shards; only a tick may use it
	defs       []*plan.Summary      // what own makes of plan
	summaries  map[plan.ID]*summary // those with a warm shard here, unless refused
	refused    map[plan.ID]refusal
	families   map[string]*family // by metric; for every metric of defs
	shards     []*shard           // the warm ones, in order
	feeds      []*feed            // by shard
	holders    holders
}

// refusal is why a summary of the plan is not kept.
type refusal struct {
	isCompiling bool
	overBudget  bool
	bytes       int64 // that it had reached
}

func newState(now int64) *state {
	st := &state{clock: new(atomic.Int64)}
	st.clock.Store(now)
	return st
}

// reconcile advances the clock and, if anything that the state is built from has changed, replaces it.
func (k *Keeper) reconcile() *state {
	old := k.state.Load()
	now := k.cfg.Now().UnixMilli()
	if moved := now - old.clock.Load(); moved < -maxClockFall || moved > maxClockLeap {
		k.cfg.Logger.Warn("the clock jumped, so summaries are computed again", "ms", moved)
		k.publish(old, newState(now))
		clear(k.evictions)
		old = k.state.Load()
	}
	old.clock.Store(max(old.clock.Load(), now))
	p := k.cfg.Control.Plan()
	m := k.cfg.Control.Map()
	if p == nil || m == nil {
		return old
	}
	k.replaying = false
	shards := k.warmShards(old, m)
	budgetActed := k.enforceBudget(old)
	k.dropSpoiled(old)
	lost := slices.ContainsFunc(old.feeds, func(f *feed) bool { return f.lost.Load() })
	holders := holdersAmong(shards)
	moved := !holders.equal(old.holders)
	shardsStay := slices.Equal(shards, old.shards) && !moved
	hasCompiled := k.compiling.anyEnded.Swap(false)
	if p == old.plan && shardsStay && !budgetActed && !lost && !hasCompiled {
		return old
	}
	st := &state{clock: old.clock, plan: p, clusterMap: m, shards: shards, own: old.own, holders: holders}
	if st.own == nil || moved || !slices.EqualFunc(shards, old.shards, func(a, b *shard) bool { return a.id == b.id }) {
		st.own = st.subset()
		st.own.Inherit(old.own)
	}
	st.defs = st.own.Of(p)
	k.fill(st, old)
	k.compiling.keepOnly(st.refused)
	st.noteCopies(k.seq)
	for _, sh := range shards {
		if old.shard(sh.id) != sh {
			sh.owed = k.seq
		}
	}
	k.publish(old, st)
	return st
}

// warmShards lists the shards that this node should keep warm, reusing those of old that are still open.
func (k *Keeper) warmShards(old *state, m *cluster.Map) (shards []*shard) {
	remapped := m != k.lastMap
	if remapped {
		k.lastMap = m
		k.warmIDs = nil
		for i := range m.Shards {
			if slices.Contains(m.Shards[i].Warm, k.cfg.Self) {
				k.warmIDs = append(k.warmIDs, cluster.ShardID(i))
			}
		}
	}
	for _, id := range k.warmIDs {
		sh := old.shard(id)
		held := k.cfg.Shards.Held(id)
		if k.awaitsReplay(id, held) {
			held = nil
			k.replaying = true
		}
		// A shard that is catching up would start with all its series late, and take the cores from the catching up.
		isOpen := sh != nil && sh.store == held
		if view := &m.Shards[id].View; !isOpen && len(view.InSync) > 0 && !view.Has(k.cfg.Self) {
			held = nil
		}
		if sh == nil || sh.store != held {
			sh = &shard{id: id, store: held}
		}
		if remapped || sh.rivals.Load() == nil {
			k.followDivision(sh, &m.Shards[id], old.feeds)
			sh.rivals.Store(rivalsOf(m, id, k.cfg.Self))
		}
		shards = append(shards, sh)
	}
	return shards
}

func (st *state) shard(id cluster.ShardID) *shard {
	if i, ok := slices.BinarySearchFunc(st.shards, id, func(sh *shard, id cluster.ShardID) int { return cmp.Compare(sh.id, id) }); ok {
		return st.shards[i]
	}
	return nil
}

// subset picks the summaries that concern the warm shards.
func (st *state) subset() *plan.Subset {
	warm := map[cluster.ShardID]bool{}
	for _, sh := range st.shards {
		warm[sh.id] = true
	}
	layout, holders := st.clusterMap.Layout, st.holders
	reaches := func(metric string, ms []*labels.Matcher) bool {
		return slices.ContainsFunc(holders.shardsFor(layout, metric, ms), func(id cluster.ShardID) bool { return warm[id] })
	}
	const maxKnown = 1 << 14
	known := map[string]bool{} // Most summaries are of a few metrics.
	metricReaches := func(metric string) bool {
		answer, ok := known[metric]
		if !ok {
			if len(known) == maxKnown {
				clear(known)
			}
			answer = reaches(metric, selector(metric))
			known[strings.Clone(metric)] = answer
		}
		return answer
	}
	return &plan.Subset{Metric: metricReaches, Selector: reaches}
}

// fill gives st its summaries, families and feeds. Whatever it can take from old keeps its coverage.
func (k *Keeper) fill(st, old *state) {
	byMetric := map[string][]*plan.Summary{}
	for _, def := range st.defs {
		byMetric[def.Leaf.Metric()] = append(byMetric[def.Leaf.Metric()], def)
	}
	st.summaries = make(map[plan.ID]*summary, len(old.summaries))
	st.refused = map[plan.ID]refusal{}
	st.families = make(map[string]*family, len(byMetric))
	for metric, defs := range byMetric {
		was := old.families[metric]
		if was == nil {
			was = newFamily(metric, nil, nil)
		}
		shards := was.shards
		if shards == nil || st.holders[metric] != nil || old.holders[metric] != nil {
			shards = st.holders.shardsFor(st.clusterMap.Layout, metric, selector(metric))
		}
		feeds := st.feedsOf(was, shards)
		var summaries []*summary
		if len(feeds) > 0 {
			summaries = k.summariesOf(st, old, defs)
		}
		if slices.Equal(summaries, was.summaries) && slices.Equal(feeds, was.feeds) && slices.Equal(shards, was.shards) {
			st.families[metric] = was
		} else {
			st.families[metric] = newFamily(metric, shards, summaries)
			st.families[metric].feeds = feeds
		}
		st.feeds = append(st.feeds, feeds...)
	}
	slices.SortFunc(st.feeds, func(a, b *feed) int { return cmp.Compare(a.shard.id, b.shard.id) })
}

func (st *state) feedsOf(was *family, shards []cluster.ShardID) (feeds []*feed) {
	for _, id := range shards {
		sh := st.shard(id)
		if sh == nil {
			continue
		}
		f := was.feed(id)
		if f == nil || f.shard != sh || f.lost.Load() {
			f = newFeed(sh, was.metric, st.clock)
		}
		feeds = append(feeds, f)
	}
	return feeds
}

// summariesOf returns the summaries to keep for defs, by seq, and enters them in st.
func (k *Keeper) summariesOf(st, old *state, defs []*plan.Summary) (list []*summary) {
	for _, def := range defs {
		if e := k.evictions[def.ID]; e.out {
			st.refused[def.ID] = refusal{overBudget: !e.broken, bytes: e.bytes}
			continue
		}
		s := old.summaries[def.ID]
		// An ID is never reused, but the price of being wrong about that would be a wrong answer.
		if s == nil || s.leaf.Key() != def.Leaf.Key() || s.window != def.Window {
			program, err := kernel.Compile(def.Leaf)
			if err == nil {
				err = k.compiling.check(def)
			}
			if err != nil {
				isCompiling := errors.Is(err, errCompiling)
				if was, known := old.refused[def.ID]; !isCompiling && (!known || was.isCompiling) {
					k.cfg.Logger.Error("cannot keep a summary", "summary", def.ID, "err", err)
				}
				st.refused[def.ID] = refusal{isCompiling: isCompiling}
				continue
			}
			k.seq++
			s = newSummary(def, program)
			s.runBytes = runBytesOf(k.cfg.Budget)
			s.seq = k.seq
			s.batch = k.batch
			s.clock = st.clock
			s.total = &k.bytes
			s.spillFile = k.spillFile
			s.interner = &k.interner
			s.slow = &k.slowTime
		}
		st.summaries[def.ID], list = s, append(list, s)
	}
	slices.SortFunc(list, func(a, b *summary) int { return cmp.Compare(a.seq, b.seq) })
	return list
}

// publish makes st current, lets go of what only old held, and queues the warm-up of what is new.
func (k *Keeper) publish(old, st *state) {
	k.state.Store(st)
	for _, fam := range old.families {
		for _, s := range fam.summaries {
			if st.summaries[s.id] != s {
				s.gone.Store(true)
			}
		}
	}
	k.warmer.forgetGone()
	k.slowWarmer.forgetGone()
	for metric, was := range old.families {
		if fam := st.families[metric]; fam != was {
			for _, f := range was.feeds {
				if fam.feed(f.shard.id) != f {
					f.setFamily(nil)
				}
			}
		}
	}
	for metric, fam := range st.families {
		if fam != old.families[metric] {
			for _, f := range fam.feeds {
				f.setFamily(fam)
				k.queueFeed(f)
			}
		}
	}
}

package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// liveSource is the index.Source of the live series.
type liveSource state

func (st *state) indexSource() *liveSource { return (*liveSource)(st) }

func (src *liveSource) Members(dst []index.Member, slots []uint32) []index.Member {
	for _, slot := range slots {
		p := src.live.at(slot).buffer.Place()
		dst = append(dst, index.Member{Strip: src.arena.ID(p.Strip), Lane: p.Lane, Labels: src.live.labelsAt(slot), Scrape: src.live.keyAt(slot).Scrape()})
	}
	return dst
}

func (src *liveSource) Live(id head.StripID) lane.Mask { return src.arena.Live(id) }

func (src *liveSource) Get(r labelpool.Ref, label string) string { return src.live.pool.Get(r, label) }

func (src *liveSource) Replacement(variant uint32, label string) (string, bool) {
	return src.live.pool.Replacement(variant, label)
}

func (src *liveSource) AppendNames(dst []byte, base uint32) []byte {
	return src.live.pool.AppendNames(dst, base)
}

// matches reports whether every matcher accepts a live series.
func (st *state) matches(slot uint32, ms []*labels.Matcher) bool {
	return index.MatchesRef(st.indexSource(), st.live.labelsAt(slot), ms)
}

// selectLatestFirst returns the slots of a metric's series that match, by their newest samples. All copies of a shard agree on
// that order, and a move keeps it but for ties.
func (st *state) selectLatestFirst(m *metric, ms []*labels.Matcher) []uint32 {
	hits, series := m.Select(nil, ms, st.indexSource(), nil)
	slots := make([]uint32, 0, series)
	for _, h := range hits {
		for i := range h.Lanes.All() {
			slots = append(slots, st.arena.Slot(h.Strip.Number, i))
		}
	}
	slices.SortFunc(slots, func(a, b uint32) int {
		l := &st.live
		return cmp.Or(cmp.Compare(l.at(b).newest, l.at(a).newest), cmp.Compare(l.birthAt(b), l.birthAt(a)))
	})
	return slots
}

func onName(m *labels.Matcher) bool    { return m.Name == segment.NameLabel }
func notOnName(m *labels.Matcher) bool { return !onName(m) }

// nameless indexes all the live series that a tenant has on a shard, as if they were one metric. An index is built by the first
// query that says nothing of names, and dropped at each sweep and whenever series retire, so a shard that gets no such queries pays nothing.
type nameless struct {
	build   sync.Mutex // readers share the shard's lock, and one of them builds
	indexes map[tenant.ID]*metric
}

// eachIndex visits indexes that together hold every series that can match, and gives the matchers that are left to test.
// The caller holds mu.
func (sh *Shard) eachIndex(ms []*labels.Matcher, visit func(m *metric, rest []*labels.Matcher)) {
	id, rest, bounded := cutBoundary(ms)
	switch {
	case slices.ContainsFunc(rest, onName):
		sh.live.eachMetric(ms, visit)
	case !bounded:
		for id := range sh.live.byTenant {
			visit(sh.namelessOf(id), rest)
		}
	case sh.live.byTenant[id] != nil:
		visit(sh.namelessOf(id), rest)
	}
}

// namelessOf needs mu.
func (sh *Shard) namelessOf(id tenant.ID) *metric {
	sh.nameless.build.Lock()
	defer sh.nameless.build.Unlock()
	if all := sh.nameless.indexes[id]; all != nil {
		return all
	}
	var slots [][]uint32
	for _, m := range sh.live.metricsOf(id) {
		slots = append(slots, m.Slots)
	}
	if sh.nameless.indexes == nil {
		sh.nameless.indexes = map[tenant.ID]*metric{}
	}
	all := &metric{Metric: index.Metric{Slots: slices.Concat(slots...)}, typed: true}
	sh.nameless.indexes[id] = all
	return all
}

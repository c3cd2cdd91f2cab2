package store

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/kept"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
)

// liveSource is the index.Source of the live series.
type liveSource Shard

func (sh *Shard) indexSource() *liveSource { return (*liveSource)(sh) }

func (src *liveSource) Members(dst []index.Member, slots []uint32) []index.Member {
	for _, slot := range slots {
		p := src.live.at(slot).buffer.Place()
		dst = append(dst, index.Member{Strip: src.arena.ID(p.Strip), Lane: p.Lane, Labels: src.live.labelsAt(slot), Scrape: src.live.keyAt(slot).Scrape()})
	}
	return dst
}

func (src *liveSource) Live(id head.StripID) lane.Mask { return src.arena.Live(id) }

func (src *liveSource) Budget() *kept.Budget { return src.kept }

func (src *liveSource) Get(r labelpool.Ref, label string) string { return src.live.pool.Get(r, label) }

func (src *liveSource) Replacement(variant uint32, label string) (string, bool) {
	return src.live.pool.Replacement(variant, label)
}

func (src *liveSource) AppendNames(dst []byte, base uint32) []byte {
	return src.live.pool.AppendNames(dst, base)
}

// readingIndexes runs one step of building an index. Other readers add to those of limbo under their shared lock.
func (sh *Shard) readingIndexes(step func()) {
	sh.reading(func() {
		sh.limboIndexes.build.Lock()
		defer sh.limboIndexes.build.Unlock()
		step()
	})
}

// releaseIndexes ends a reader's hold on indexes.
func (sh *Shard) releaseIndexes(ts *index.Trials) {
	ts.Release()
	sh.store.kept.Trim()
}

// dropRebuildable gives the budget back all that a closing shard has. A read that is still building counts no more. It needs mu for writing.
func (sh *Shard) dropRebuildable() {
	sh.kept = nil
	for _, m := range sh.live.metrics {
		m.Reset()
	}
	sh.nameless.drop()
	sh.limboIndexes.drop()
	sh.arena.SetTails(nil)
}

// matches reports whether every matcher accepts a live series.
func (sh *Shard) matches(slot uint32, ms []*labels.Matcher) bool {
	return index.MatchesRef(sh.indexSource(), sh.live.labelsAt(slot), ms)
}

// selectLatestFirst returns the slots of a metric's series that match, by their newest samples. All copies of a shard agree on
// that order, and a move keeps it but for ties.
func (sh *Shard) selectLatestFirst(m *metric, ms []*labels.Matcher) []uint32 {
	hits, series, _ := m.Select(nil, ms, sh.indexSource(), nil)
	slots := make([]uint32, 0, series)
	for _, h := range hits {
		for i := range h.Lanes.All() {
			slots = append(slots, sh.arena.Slot(h.Strip.Number, i))
		}
	}
	slices.SortFunc(slots, func(a, b uint32) int {
		l := &sh.live
		return cmp.Or(cmp.Compare(l.at(b).newest, l.at(a).newest), cmp.Compare(l.birthAt(b), l.birthAt(a)))
	})
	return slots
}

func onName(m *labels.Matcher) bool    { return m.Name == segment.NameLabel }
func notOnName(m *labels.Matcher) bool { return !onName(m) }

package engine

import (
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// A leaf gets a partial.Window if its replies to a refresh would have leastPatched values. For fewer, finding the late series
// costs the nodes more than it saves. So it does if groups have over mostPatchedSeries, since nearly each then has a late one
// in every bundle.
const leastPatched, mostPatchedSeries = 10_000, 4096

// worthWindow reports whether a leaf that was read as s should be patched, if its tail has so many steps.
func (r *run) worthWindow(part int, s cache.Source, steps int) bool {
	l := r.q.Parts[part].Leaf
	mark, _ := s.Mark.(gather.Mark)
	return partial.CanKeep(l) && l.Metric() != "" && !r.memory.inTurn && mark == gather.Mark{} &&
		s.Series <= mostPatchedSeries*max(s.Groups, 1) && s.Values()*int64(steps) >= r.e.leastPatched
}

// askForPatch makes a refresh read of a large leaf only what its window lacks. old may be nil.
func (r *run) askForPatch(part int, old *cache.Entry) {
	rd := &r.reads[part]
	if old != nil && rd.Grid.N > 0 && rd.Join == nil && r.worthWindow(part, old.Sources[part], rd.Grid.N) {
		rd.Window = old.Sources[part].Window
		rd.Kept = rd.Window.Kept(rd.Grid, old.FreshSteps())
	}
}

// A quantile of leastBanded values is refreshed through the bands of its last result.
const leastBanded = 30_000

// bandsOf returns those to read a leaf with, or nil. old may be nil.
func (r *run) bandsOf(part int, old *cache.Entry) *partial.Bands {
	if old == nil || old.Sources[part].Series*int64(r.reads[part].Grid.N) < leastBanded {
		return nil
	}
	return old.Sources[part].Bands
}

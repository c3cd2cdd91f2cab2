package serve

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store/moves"
)

// A routing says what a read selects, and by which grids its gateway has chosen the shards. The zero value concerns no series.
type routing struct {
	selectors [][]*labels.Matcher
	pins      shardapi.Pins
	newer     []*cluster.Grid // for the reply
}

func routingOf(pins shardapi.Pins, selectors ...[]*labels.Matcher) *routing {
	return &routing{selectors: selectors, pins: pins}
}

// admit judges a shard for the read. Unless the shard may answer, it returns false and sets the status.
func (q *query) admit(src *source, route *routing) bool {
	id := src.attest.ID
	pins := route.pins.Of(id)
	src.admission = src.AdmitRead(pins, route.selectors...)
	if m := q.cfg.Map(); m != nil {
		if grids := widen.Outdated(m.Directory(), pins, route.selectors...); len(grids) > 0 {
			src.admission.Add(widen.Admission{Verdict: widen.Redirect, Grids: grids})
		}
		src.admission.Hidden = slices.DeleteFunc(src.admission.Hidden, func(metric string) bool { return !src.mayHave(m, metric) })
	}
	switch src.admission.Verdict {
	case widen.Proceed:
		return true
	case widen.Redirect:
		route.newer = widen.AppendGrids(route.newer, src.admission.Grids)
		*src.attest = shardapi.Attest{ID: id, Status: shardapi.Moved}
	default:
		*src.attest = shardapi.Attest{ID: id, Status: shardapi.Unavailable}
	}
	return false
}

// mayHave reports whether a metric can ever have been on the shard. Most shards have had no part in a move.
func (src *source) mayHave(m *cluster.Map, metric string) bool {
	return slices.Contains(src.Moves().Metrics(), metric) || widen.InLayout(m.Layout, metric, src.attest.ID)
}

// readmit follows a read, during which a move may have taken a step. It returns the sources that may still answer, and whether
// what was read of them holds.
func (q *query) readmit(sources []source, route *routing) (admitted []source, holds bool) {
	admitted, holds = sources[:0], true
	for i := range sources {
		src := &sources[i]
		before := src.admission
		if q.admit(src, route) {
			holds = holds && before.Equal(src.admission)
			admitted = append(admitted, *src)
		}
	}
	return admitted, holds
}

// hides reports whether other shards answer for a metric, of which this one has a copy or remains.
func (src *source) hides(metric string) bool { return slices.Contains(src.admission.Hidden, metric) }

func (src *source) hidesAny() bool { return len(src.admission.Hidden) > 0 }

// visible narrows a selector to what the shard answers for.
func (src *source) visible(ms []*labels.Matcher) []*labels.Matcher {
	return moves.Hiding(ms, src.admission.Hidden)
}

func (src *source) allVisible(selectors [][]*labels.Matcher) [][]*labels.Matcher {
	narrowed := make([][]*labels.Matcher, len(selectors))
	for i, ms := range selectors {
		narrowed[i] = src.visible(ms)
	}
	return narrowed
}

func (src *source) visibleLeaf(l *leaf.Leaf) *leaf.Leaf {
	if !src.hidesAny() {
		return l
	}
	narrowed := *l
	narrowed.Matchers = src.visible(l.Matchers)
	return leaf.New(narrowed)
}

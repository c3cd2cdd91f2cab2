// Package page divides a read of any size into pages that fit in memory, for remote read and federation.
//
// A page is the series of one Span, a range of label sets. Nodes encode them. A node whose part is too large
// returns pivots instead, and the gateway cuts the span at those. The spans of a read never overlap and leave no gap,
// so each series is in one page. Pivots are guesses, and decide only where the cuts fall.
package page

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Series is one series of a page, with the labels that the client is to see.
type Series struct {
	Labels labels.Labels
	Data   []byte // as its Form says
}

// Bytes is about the memory that the series takes in a page.
func (s Series) Bytes() int64 {
	const overhead = 48
	return overhead + int64(s.Labels.ByteSize()) + int64(len(s.Data))
}

// Compare gives the order of a form's spans. Federation keeps the series of a metric together, even if some have
// a label such as "Zone" that sorts before the name.
func (f Form) Compare(a, b labels.Labels) int {
	if f == Latest {
		if order := CompareNames(a, b); order != 0 {
			return order
		}
	}
	return labels.Compare(a, b)
}

// CompareNames orders label sets by their metric names alone.
func CompareNames(a, b labels.Labels) int {
	return strings.Compare(a.Get(model.MetricNameLabel), b.Get(model.MetricNameLabel))
}

// A Span is the label sets that follow After, up to and including Through. An empty bound is open.
type Span struct{ After, Through labels.Labels }

// Has reports whether a label set lies in the span.
func (s Span) Has(f Form, lset labels.Labels) bool {
	if !s.After.IsEmpty() && f.Compare(lset, s.After) <= 0 {
		return false
	}
	return s.Through.IsEmpty() || f.Compare(lset, s.Through) <= 0
}

// A Pivot is a series that stands for about so many bytes of its neighbours and itself.
type Pivot struct {
	Labels labels.Labels
	Bytes  int64
}

// LeastPivots come from a node that has so many series, however long their labels are.
const LeastPivots = 4

// Cut divides the span into two or more, of about so many bytes each. It returns nil if the pivots are all one series.
func (s Span) Cut(f Form, pivots []Pivot, bytes int64) (spans []Span) {
	slices.SortFunc(pivots, func(a, b Pivot) int { return f.Compare(a.Labels, b.Labels) })
	pivots = slices.CompactFunc(pivots, func(a, b Pivot) bool { return labels.Equal(a.Labels, b.Labels) })
	if len(pivots) < 2 {
		return nil
	}
	var total int64
	for _, p := range pivots {
		total += p.Bytes
	}
	bytes = min(bytes, total*2/3)
	filled := pivots[0].Bytes
	for i, p := range pivots[1:] {
		if filled+p.Bytes >= bytes {
			bound := pivots[i].Labels.Copy()
			spans = append(spans, Span{s.After, bound})
			s.After = bound
			filled = 0
		}
		filled += p.Bytes
	}
	return append(spans, s)
}

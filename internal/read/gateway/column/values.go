package column

import (
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
)

// maxValueCells bounds the result of count_values, which is sparse if values seldom repeat.
const maxValueCells = 2 << 20

func (ev *evaluator) countValues(n *parser.AggregateExpr) (vector, bool) {
	name, ok := n.Param.(*parser.StringLiteral)
	if !ok || invalidName(name.Val) || schema.IsMetadataLabel(name.Val) || slices.Contains(n.Grouping, name.Val) {
		return nil, false
	}
	vec, ok := ev.vector(n.Expr)
	if !ok {
		return nil, false
	}
	names := n.Grouping
	if n.Without { // the value takes that label's place
		names = append(slices.Clip(names), name.Val)
	}
	groups := newGrouping(names, n.Without).sort(vec)
	scratch := labels.NewScratchBuilder(8)
	const seriesCells = 16 // take as much memory as a series with no labels
	var out vector
	cells := 0
	for i := range groups.len() {
		group := groups.at(i)
		b, columns := labels.NewBuilder(groups.labels(&scratch, group[0].labels)), map[uint64][]float64{}
		for _, s := range group {
			for j, v := range s.v {
				if !has(v) {
					continue
				}
				if math.IsNaN(v) {
					v = math.NaN() // all are written alike
				}
				counts := columns[math.Float64bits(v)]
				if counts == nil {
					if cells > min(maxValueCells, ev.limit/2) {
						return nil, false
					}
					counts = ev.filled(none())
					columns[math.Float64bits(v)] = counts
					out = append(out, series{b.Set(name.Val, strconv.FormatFloat(v, 'f', -1, 64)).Labels(), counts})
					cells += ev.grid.N + seriesCells + int(out[len(out)-1].labels.ByteSize())/8
				}
				counts[j]++
				if math.IsNaN(counts[j]) {
					counts[j] = 1
				}
			}
		}
	}
	return out, true
}

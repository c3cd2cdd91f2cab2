package engine

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/read/shared/split"
)

// This file is the fallback for the search in resets.go. A mark is a histogram's counter reset hint, and marks collide when
// "reset" is added to "no reset". Where single series cannot show a collision, Prometheus' engine computes the marks of all
// series of a leaf, one share of their hashes at a time. Only a byte for each group and step is kept. That byte decides the
// leaf's own warning, and the mark that the group's sum carries into additions above the leaf.

// kinds is the set of what a group has at one step. Its low bits are the marks, by their numbers.
type kinds uint8

const (
	hasUnknown kinds = 1 << histogram.UnknownCounterReset
	hasReset   kinds = 1 << histogram.CounterReset
	hasNoReset kinds = 1 << histogram.NotCounterReset
	hasGauge   kinds = 1 << histogram.GaugeType
	anyMark          = hasUnknown | hasReset | hasNoReset | hasGauge

	hasFloat, hasCustom, hasExponential kinds = 1 << 4, 1 << 5, 1 << 6
)

func kindOf(h *histogram.FloatHistogram) kinds {
	if h.UsesCustomBuckets() {
		return 1<<h.CounterResetHint | hasCustom
	}
	return 1<<h.CounterResetHint | hasExponential
}

func (k kinds) hasAll(these kinds) bool { return k&these == these }

// collide reports whether the engine warns of the group. It says nothing of one that has no sum.
func (k kinds) collide() bool {
	return k.hasAll(hasReset|hasNoReset) && k&hasFloat == 0 && !k.hasAll(hasCustom|hasExponential)
}

// mark returns the mark of the group's sum, which is the same in any order of its terms.
func (k kinds) mark() histogram.CounterResetHint {
	switch {
	case k&hasGauge != 0:
		return histogram.GaugeType
	case k&anyMark == hasReset:
		return histogram.CounterReset
	case k&anyMark == hasNoReset:
		return histogram.NotCounterReset
	}
	return histogram.UnknownCounterReset
}

// A markTable has the marks of one use of a leaf, on all the wanted steps.
// It lies past the end of a call's arguments, as a hook does.
type markTable struct {
	parser.NumberLiteral
	marker
	groups map[uint64][]kinds
}

// tabulateMarks fills r.marks.
func (r *run) tabulateMarks(ctx context.Context) error {
	r.marksHeld.release()
	var all []*markTable
	for _, m := range r.q.MarkedLeaves() {
		t := &markTable{marker: marker{run: r, MarkedLeaf: m}, groups: map[uint64][]kinds{}}
		if err := t.fill(ctx); err != nil {
			return err
		}
		all = append(all, t)
	}
	r.marks = all
	return nil
}

// fill reads shares that are as large as fit.
func (t *markTable) fill(ctx context.Context) error {
	for share := (shardapi.Share{Count: shardapi.Shares}); share.First < shardapi.Shares; {
		share.Count = min(share.Count, shardapi.Shares-share.First)
		m, bytes, err := t.mark(ctx, labels.EmptyLabels(), share)
		if doesNotFit(err) && share.Count > 1 {
			share.Count = max(share.Count/4, 1)
			continue
		}
		if err == nil {
			err = t.add(m)
		}
		if err != nil {
			return err
		}
		share.First += share.Count
		if bytes < t.memory.limit()/8 {
			share.Count *= 2
		}
	}
	for _, steps := range t.groups {
		if t.Group != nil && slices.ContainsFunc(steps, kinds.collide) {
			t.blamed = t.Group.Expr
		}
	}
	return nil
}

func (t *markTable) add(m promql.Matrix) error {
	const perGroup = 64
	for _, series := range m {
		group := t.groupOf(series.Metric)
		steps := t.groups[group]
		if steps == nil {
			if err := t.marksHeld.charge(perGroup + t.want.N); err != nil {
				return err
			}
			steps = make([]kinds, t.want.N)
			t.groups[group] = steps
		}
		for _, p := range series.Floats {
			steps[t.want.Search(p.T)] |= hasFloat
		}
		for _, p := range series.Histograms {
			steps[t.want.Search(p.T)] |= kindOf(p.H)
		}
	}
	return nil
}

// markedName is of a function that returns a leaf as the engine would have it. The parser does not know it.
const markedName = "tidemark_marked"

func init() {
	promql.FunctionCalls[markedName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		t := args[:2][1].(*markTable)
		for _, s := range v[0] {
			if s.H != nil {
				s.H = &histogram.FloatHistogram{Schema: s.H.Schema, Count: s.H.Count, Sum: s.H.Sum}
				if steps := t.groups[t.groupOf(s.Metric)]; steps != nil { // Otherwise it has been written since.
					s.H.CounterResetHint = steps[t.want.Search(h.Ts)].mark()
				}
			}
			h.Out = append(h.Out, s)
		}
		return h.Out, nil
	}
}

// marking gives their marks to the leaves that are added again, in an expression that Bind has returned.
func marking(expr parser.Expr, tables []*markTable) {
	if len(tables) == 0 {
		return
	}
	tableOf := map[parser.Expr]*markTable{}
	split.EachSite(expr, func(site int, node parser.Expr) { // A node comes after its operands.
		if i := slices.IndexFunc(tables, func(t *markTable) bool { return t.Site == site && t.Opaque }); i >= 0 {
			tableOf[node] = tables[i]
		}
		if _, hasOwnSteps := node.(*parser.SubqueryExpr); hasOwnSteps {
			return
		}
		for _, operand := range operandsOf(node) {
			if t := tableOf[*operand]; t != nil {
				*operand = passedThrough(markedName, *operand, t)
			}
		}
	})
}

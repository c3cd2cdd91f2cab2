package column

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/split"
)

// rejected marks, within one join, a pair that matched and failed the comparison. Like the stale marker it is a
// signalling NaN, which arithmetic never yields.
const rejected = value.StaleNaN + 1

func comparison(op parser.ItemType) func(a, b float64) bool {
	switch op {
	case parser.EQLC:
		return func(a, b float64) bool { return a == b }
	case parser.NEQ:
		return func(a, b float64) bool { return a != b }
	case parser.GTR:
		return func(a, b float64) bool { return a > b }
	case parser.LSS:
		return func(a, b float64) bool { return a < b }
	case parser.GTE:
		return func(a, b float64) bool { return a >= b }
	case parser.LTE:
		return func(a, b float64) bool { return a <= b }
	}
	return nil
}

// operator returns what n does to two values, or nil. A comparison without bool gives its left operand, or its right
// one if keepRight is set, and otherwise the value failed.
func operator(n *parser.BinaryExpr, keepRight bool, failed float64) func(a, b float64) float64 {
	holds := comparison(n.Op)
	if holds == nil {
		return split.Arithmetic(n.Op)
	}
	return func(a, b float64) float64 {
		switch ok := holds(a, b); {
		case n.ReturnBool && ok:
			return 1
		case n.ReturnBool:
			return 0
		case !ok:
			return failed
		case keepRight:
			return b
		}
		return a
	}
}

func filters(n *parser.BinaryExpr) bool { return n.Op.IsComparisonOperator() && !n.ReturnBool }

// An operation is what an expression does to two values.
type operation struct {
	f func(a, b float64) float64
	// quick is the operator, if it is one that gives NaN whenever an operand is none, and needs no call.
	quick parser.ItemType
}

func operationOf(n *parser.BinaryExpr, keepRight bool, failed float64) operation {
	op := operation{f: operator(n, keepRight, failed)}
	if n.Op == parser.DIV || n.Op == parser.MUL {
		op.quick = n.Op
	}
	return op
}

// combine sets dst to op of a and b at the steps that both have, and reports whether there are any.
func combine(dst, a, b []float64, op operation) (met bool) {
	a, b = a[:len(dst)], b[:len(dst)]
	for j := range dst {
		v := math.NaN()
		switch op.quick {
		case parser.DIV:
			v = a[j] / b[j]
		case parser.MUL:
			v = a[j] * b[j]
		}
		switch {
		case !math.IsNaN(v):
			dst[j], met = v, true
		case has(a[j]) && has(b[j]):
			dst[j], met = op.f(a[j], b[j]), true
		default:
			dst[j] = none()
		}
	}
	return met
}

func (ev *evaluator) binary(n *parser.BinaryExpr) (vector, bool) {
	switch {
	case n.LHS.Type() == parser.ValueTypeScalar:
		return ev.withScalar(n, n.RHS, n.LHS, true)
	case n.RHS.Type() == parser.ValueTypeScalar:
		return ev.withScalar(n, n.LHS, n.RHS, false)
	case n.VectorMatching.FillValues != parser.VectorMatchFillValues{}:
		return nil, false
	}
	left, ok := ev.vector(n.LHS)
	if !ok {
		return nil, false
	}
	right, ok := ev.vector(n.RHS)
	if !ok {
		return nil, false
	}
	switch n.Op {
	case parser.LAND, parser.LUNLESS:
		ev.mask(left, matching(n).sort(right), n.Op == parser.LAND)
		return left, true
	case parser.LOR:
		ev.mask(right, matching(n).sort(left), false)
		return unite(append(left, right...))
	}
	return ev.join(n, left, right)
}

func matching(n *parser.BinaryExpr) grouping {
	return newGrouping(n.VectorMatching.MatchingLabels, !n.VectorMatching.On)
}

// mask keeps the values of vec at the steps where others has a match, or where it has none.
func (ev *evaluator) mask(vec vector, others *groups, whereMatched bool) {
	found := others.find(vec)
	ev.each(vec, func(i int, v []float64) {
		group := others.at(int(found[i]))
		for j := range v {
			if anyAt(group, j) != whereMatched {
				v[j] = none()
			}
		}
	})
}

func anyAt(vec vector, j int) bool {
	for i := range vec {
		if has(vec[i].v[j]) {
			return true
		}
	}
	return false
}

func (ev *evaluator) withScalar(n *parser.BinaryExpr, vectorSide, scalarSide parser.Expr, scalarFirst bool) (vector, bool) {
	op := operationOf(n, scalarFirst, none())
	scalar, ok := ev.scalar(scalarSide)
	if !ok || op.f == nil {
		return nil, false
	}
	vec, ok := ev.vector(vectorSide)
	if !ok {
		return nil, false
	}
	ev.each(vec, func(_ int, v []float64) {
		if scalarFirst {
			combine(v, scalar, v, op)
		} else {
			combine(v, v, scalar, op)
		}
	})
	if filters(n) {
		return vec, true
	}
	return dropNames(vec)
}

// join evaluates arithmetic or a comparison between two vectors. It groups the "one" side by the matching labels, and
// combines each series of the "many" side with its partners in that group. A series can have several partners that follow
// each other in time, as when an info series changes a label. Two partners at one step may be an error in PromQL, so join
// declines.
func (ev *evaluator) join(n *parser.BinaryExpr, many, one vector) (vector, bool) {
	op, card := operationOf(n, false, math.Float64frombits(rejected)), n.VectorMatching.Card
	if op.f == nil {
		return nil, false
	}
	if card == parser.CardOneToMany {
		forward := op.f
		many, one, op = one, many, operation{f: func(a, b float64) float64 { return forward(b, a) }}
	}
	partners := matching(n).sort(one)
	found := partners.find(many)
	repeated := card == parser.CardOneToOne && repeats(found, partners.len())
	if partners.overlaps() || (repeated && slices.ContainsFunc(fan.Deal(many, found, partners.len()), overlap)) {
		return nil, false
	}
	for k := 0; partners.starts != nil && k < len(found); k++ { // A series' last partner takes over its column.
		ev.cells += max(len(partners.at(int(found[k])))-1, 0) * ev.grid.N
	}
	if ev.cells > ev.limit {
		return nil, false
	}
	// Most series have one partner at most, and their pairs take their places.
	out, more := many[:0], vector(nil)
	for _, some := range fan.Map(len(many), 2*labelNanos+3*ev.grid.N, func(lo, hi int) [2]vector {
		inPlace, further := pair(n, op, many[lo:hi], partners, found[lo:hi])
		return [2]vector{inPlace, further}
	}) {
		out, more = append(out, some[0]...), append(more, some[1]...)
	}
	out, ok := append(out, more...), true
	// Pairs that meet under the same labels are an error even where the comparison rejects them. Those matched by all their labels cannot.
	if m := n.VectorMatching; card != parser.CardOneToOne || m.On || repeated || len(more) > 0 {
		out, ok = unite(out)
	}
	if filters(n) {
		dropRejected(out)
	}
	return out, ok
}

// pair combines series with the partners that were found for them. Each one's first pair is put in vec's memory.
func pair(n *parser.BinaryExpr, op operation, vec vector, partners *groups, found []int32) (inPlace, further vector) {
	inPlace = vec[:0]
	var names joinedNames
	for k, s := range vec {
		if k%warmed == 0 {
			warmPartners(partners, found[k:min(k+warmed, len(found))])
		}
		group, to := partners.at(int(found[k])), &inPlace
		for i, partner := range group {
			dst := s.v
			if i < len(group)-1 {
				dst = make([]float64, len(s.v))
			}
			if combine(dst, s.v, partner.v, op) {
				*to, to = append(*to, series{names.of(n, s.labels, partner.labels), dst}), &further
			}
		}
	}
	return inPlace, further
}

func warmPartners(partners *groups, found []int32) {
	var some [warmed]series
	for k, i := range found {
		if i >= 0 {
			some[k] = partners.at(int(i))[0]
		}
	}
	warm(some[:len(found)])
}

func dropRejected(vec vector) {
	for _, s := range vec {
		for j, v := range s.v {
			if math.Float64bits(v) == rejected {
				s.v[j] = none()
			}
		}
	}
}

// repeats reports whether any of so many groups was found twice.
func repeats(found []int32, groups int) bool {
	seen := make([]bool, groups)
	for _, i := range found {
		if i >= 0 && seen[i] {
			return true
		} else if i >= 0 {
			seen[i] = true
		}
	}
	return false
}

// joinedNames makes the labels of pairs.
type joinedNames struct{ b *labels.Builder }

func (j *joinedNames) of(n *parser.BinaryExpr, many, one labels.Labels) labels.Labels {
	if !filters(n) {
		many = many.DropReserved(schema.IsMetadataLabel)
	}
	m := n.VectorMatching
	if len(m.Include) == 0 && (m.Card != parser.CardOneToOne || (!m.On && len(m.MatchingLabels) == 0)) {
		return many
	}
	if j.b == nil {
		j.b = labels.NewBuilder(labels.EmptyLabels())
	}
	b := j.b
	b.Reset(many)
	switch {
	case m.Card != parser.CardOneToOne:
		for _, name := range m.Include {
			b.Set(name, one.Get(name))
		}
	case m.On:
		b.Keep(m.MatchingLabels...)
	default:
		b.Del(m.MatchingLabels...)
	}
	return b.Labels()
}

// scalar returns a scalar expression's value at each step.
func (ev *evaluator) scalar(e parser.Expr) ([]float64, bool) {
	if c, ok := split.Constant(e); ok {
		return ev.filled(c), true
	}
	switch n := e.(type) {
	case *parser.ParenExpr:
		return ev.scalar(n.Expr)
	case *parser.BinaryExpr:
		op := operationOf(n, false, 0)
		a, okA := ev.scalar(n.LHS)
		b, okB := ev.scalar(n.RHS)
		return a, okA && okB && op.f != nil && combine(a, a, b, op)
	case *parser.Call:
		return ev.scalarCall(n)
	}
	return nil, false
}

func (ev *evaluator) scalarCall(n *parser.Call) ([]float64, bool) {
	out := ev.filled(math.NaN())
	switch n.Func.Name {
	case "time":
		for j := range out {
			out[j] = float64(ev.grid.At(j)) / 1000
		}
		return out, true
	case "scalar":
		vec, ok := ev.vector(n.Args[0])
		counts := make([]int, len(out))
		for _, s := range vec {
			for j, v := range s.v {
				if !has(v) {
					continue
				}
				counts[j]++
				if counts[j] > 1 {
					v = math.NaN()
				}
				out[j] = v
			}
		}
		return out, ok
	}
	return nil, false
}

package split

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/plan/leaf"
)

// An assumption is what a Bold split assumes of a leaf, and only the data can tell: that it is floats and raises nothing.
//
// Most are aggregations that have been pushed under operations which look at only a few labels, such as a join:
//
//	sum by (g) (x * on (k) group_left (l) info)
//	sum by (g) (sum by (g, k, l) (x) * on (k) group_left (l) info)
//
// The second brings the gateway one series for each pod, say, and the first every series of x. They are the same if
// info is all ones, and x has no label l. Series that collide in the first are in groups that collide in the second, but
// not the reverse. So an error above the leaves refutes the assumption too.
type assumption struct {
	part    int // indexes Parts
	allOnes bool
	lacks   []string
	silent  bool // it does not even doubt a name
}

// pushDown has the shards do most of agg, whose operand is no leaf. It reports whether it could, and has then rewritten
// that operand.
func (s *splitter) pushDown(agg *parser.AggregateExpr, in *scope) bool {
	mergeable := slices.Contains([]parser.ItemType{parser.SUM, parser.MIN, parser.MAX, parser.COUNT, parser.GROUP}, agg.Op)
	if s.mode != Bold || agg.Without || !mergeable || !s.push(&agg.Expr, pushed{inner: *agg}, in) {
		return false
	}
	if agg.Op == parser.COUNT {
		agg.Op = parser.SUM
	}
	return true
}

// pushed is an aggregation on its way down. It groups by all the labels that the operations above it look at.
type pushed struct {
	inner  parser.AggregateExpr
	joined bool
	lacks  []string
}

func (p pushed) keeping(names ...string) pushed {
	p.inner.Grouping = slices.Concat(p.inner.Grouping, names)
	return p
}

// push puts p under the operations at e. It changes nothing unless it succeeds.
func (s *splitter) push(e *parser.Expr, p pushed, in *scope) bool {
	switch n := (*e).(type) {
	case *parser.ParenExpr:
		return s.push(&n.Expr, p, in)
	case *parser.Call:
		if names, ok := relabelled(n); ok {
			return s.push(&n.Args[0], p.keeping(names...), in)
		}
	case *parser.BinaryExpr:
		if m := n.VectorMatching; m != nil && m.On && m.FillValues == (parser.VectorMatchFillValues{}) {
			return s.pushUnderJoin(n, p, in)
		}
	}
	p.inner.Expr = *e
	ch, ok := s.aggregate(&p.inner, in)
	if p.joined && !ch.DropName { // The join drops the name, and the leaf must notice series that collide without it.
		ch.Series = ch.operand() + " * 1"
		ch.DropName = true
	}
	if !ok || ch.mayCollide() || slices.ContainsFunc(p.inner.Grouping, schema.IsMetadataLabel) {
		return false
	}
	ch.Sketch = false
	ch.rests = ch.Op == leaf.Sum
	vs := s.standIn(&p.inner, ch, in)
	s.q.Parts[s.q.standIns[vs]].isPushed = true
	*e, s.q.assumptions = vs, append(s.q.assumptions, assumption{part: s.q.standIns[vs], lacks: p.lacks})
	return true
}

func (s *splitter) pushUnderJoin(n *parser.BinaryExpr, p pushed, in *scope) bool {
	m := n.VectorMatching
	spent := slices.DeleteFunc(slices.Clone(m.MatchingLabels), func(name string) bool { return slices.Contains(p.inner.Grouping, name) })
	p = p.keeping(m.MatchingLabels...).keeping(m.Include...)
	if n.Op == parser.LAND || n.Op == parser.LUNLESS {
		if !s.push(&n.LHS, p, in) {
			return false
		}
		n.RHS = s.rewrite(n.RHS, in, false)
		return true
	}
	one, ok := s.leafAt(unparen(n.RHS), in)
	p.joined, p.lacks = true, slices.Concat(p.lacks, m.Include)
	if !ok || n.Op != parser.MUL || m.Card != parser.CardManyToOne || !s.push(&n.LHS, p, in) {
		return false
	}
	one.Sketch = false
	one, isProjected := projected(one, slices.Concat(m.MatchingLabels, m.Include))
	vs := s.standIn(unparen(n.RHS), one, in)
	n.RHS = vs
	s.q.assumptions = append(s.q.assumptions, assumption{part: s.q.standIns[vs], allOnes: true, silent: isProjected})
	if many, direct := s.q.PartOf(unparen(n.LHS)); direct && len(spent) > 0 {
		s.joins = append(s.joins, Join{Info: s.q.standIns[vs], Parts: []int{many}, On: m.MatchingLabels, Spent: spent, Include: m.Include})
	}
	return true
}

// countOfOnes is 1 for a 1, and 2 for any other float. A histogram raises a note.
const countOfOnes = "(" + leaf.Placeholder + " != bool 1) + 1"

// projected returns the leaf to read for the info side of a join, which looks at only a few labels. A series of kube_pod_info has
// hundreds of bytes of others. So a bare selector becomes
//
//	sum by (k, l) ((info != bool 1) + 1)
//
// That is all ones only if info is, and has no two series that agree in those labels.
func projected(info chain, names []string) (_ chain, ok bool) {
	out := info
	out.Series = countOfOnes
	out.DropName = true
	out.Op = leaf.Sum
	out.Grouping = names
	isBare := info.Op == leaf.None && info.Series == leaf.Placeholder && !info.marked
	if !isBare || out.mayCollide() || slices.ContainsFunc(names, schema.IsMetadataLabel) {
		return info, false
	}
	return out, true
}

// relabelled returns the labels that a call of label_replace or label_join writes and reads.
func relabelled(n *parser.Call) (names []string, ok bool) {
	var args parser.Expressions
	switch n.Func.Name {
	case "label_replace":
		args = parser.Expressions{n.Args[1], n.Args[3]}
	case "label_join":
		args = slices.Concat(n.Args[1:2], n.Args[3:])
	}
	for _, arg := range args {
		text, ok := unparen(arg).(*parser.StringLiteral)
		if !ok {
			return nil, false
		}
		if text.Val != "" {
			names = append(names, text.Val)
		}
	}
	return names, len(args) > 0
}

func unparen(e parser.Expr) parser.Expr {
	for p, ok := e.(*parser.ParenExpr); ok; p, ok = e.(*parser.ParenExpr) {
		e = p.Expr
	}
	return e
}

// Assumes reports whether the split assumes anything that a Plain one would not. If so, an error in evaluating Above
// does not count.
func (q *Query) Assumes() bool { return len(q.assumptions) > 0 }

// An Outcome is the result of a Part.
type Outcome interface {
	Annotations() annotations.Annotations
	// Floats reports whether there are only floats, none of the series has any of some labels, and, if ones is set, every value is 1.
	Floats(without []string, ones bool) bool
}

// Holds reports whether the split is right for the results of its parts. If not, that of the next Mode must be evaluated.
func (q *Query) Holds(result func(part int) Outcome) bool {
	for _, part := range q.counted {
		for text := range result(part).Annotations() {
			if strings.HasPrefix(text, annotations.NativeHistogramNotCounterWarning.Error()) {
				return false
			}
		}
	}
	for _, a := range q.assumptions {
		if o := result(a.part); (!a.allOnes && !onlyDoubtsName(o.Annotations())) || (a.silent && len(o.Annotations()) > 0) || !o.Floats(a.lacks, a.allOnes) {
			return false
		}
	}
	return true
}

// onlyDoubtsName reports whether a leaf has no note but the one that does not depend on how the query was split.
func onlyDoubtsName(notes annotations.Annotations) bool {
	for text := range notes {
		if !strings.HasPrefix(text, annotations.PossibleNonCounterInfo.Error()) {
			return false
		}
	}
	return true
}

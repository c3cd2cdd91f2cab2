package split

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// maxRuns bounds the grid of a leaf of samples.
const maxRuns = 100_000

const day = 24 * time.Hour

// A leaf of samples has the first of these steps that allows for what one step of the query reads, and for the length of the request.
// Together those make under maxRuns steps.
var runSizes = [...]struct{ run, reach, length time.Duration }{
	{30 * time.Second, day, 33 * day},
	{time.Hour, 2000 * day, 2000 * day},
	{7 * day, math.MaxInt64, math.MaxInt64},
}

// Scale is higher for times that are so far apart that leaves of samples need longer steps. A split holds only for its own.
func (t Times) Scale() (scale int) {
	for scale < len(runSizes)-1 && t.End-t.Start+t.Step > runSizes[scale].length.Milliseconds() {
		scale++
	}
	return scale
}

// margins say how far before and after an evaluation time a selector may read.
type margins struct{ before, after int64 }

// needSamples leaves e to the gateway's engine, and adds a leaf of samples for each selector in it.
func (s *splitter) needSamples(e parser.Node, in *scope) {
	switch n := e.(type) {
	case *parser.VectorSelector:
		s.addSamples(n, 0, in)
		return
	case *parser.MatrixSelector:
		s.addSamples(n.VectorSelector.(*parser.VectorSelector), n.Range.Milliseconds(), in)
		return
	case *parser.SubqueryExpr:
		in = subqueryScope(in, n)
	}
	for child := range parser.ChildrenIter(e) {
		s.needSamples(child, in)
	}
}

func (s *splitter) addSamples(vs *parser.VectorSelector, window int64, in *scope) {
	m := &margins{before: window}
	if window == 0 || vs.Anchored || vs.Smoothed {
		m.before += s.lookback
	}
	if s.marked[vs] {
		m.before += HintReach
	}
	if vs.Smoothed {
		m.after = s.lookback
	}
	size := s.q.times.Scale()
	for from, to := in.selected(0, 0); size < len(runSizes)-1 && to-from+m.before+m.after > runSizes[size].reach.Milliseconds(); {
		size++
	}
	s.q.NeedsSamples = true
	s.addPart(&Part{
		Leaf: leaf.OfSamples(vs.LabelMatchers, runSizes[size].run), Expr: vs,
		scope: in, offset: vs.OriginalOffset.Milliseconds(), at: vs.Timestamp, margins: m,
	})
}

// selected returns the evaluation times for which the engine selects samples in s, when the query's are [from, to].
func (s *scope) selected(from, to int64) (int64, int64) {
	if s == nil {
		return from, to
	}
	from, to = s.parent.selected(from, to)
	if s.at != nil {
		from, to = *s.at, *s.at
	}
	return from - s.offset - s.span, to - s.offset
}

// selected returns the first and last time of the samples that the engine selects for a leaf of samples.
func (p *Part) selected(root leaf.Grid) (first, last int64) {
	from, to := p.scope.selected(root.Start, root.End()+max(root.Step-1, 0)) // the request's end may lie between steps
	if p.at != nil {
		from, to = *p.at, *p.at
	}
	return from - p.offset - p.margins.before + 1, to - p.offset + p.margins.after
}

// runs returns the steps of a leaf of samples that hold all that the engine selects, or none if they are too many. There
// are at least two, since a summary may answer a single time without storing anything.
func (p *Part) runs(root leaf.Grid) leaf.Grid {
	step := p.Leaf.Reach
	first, last := p.selected(root)
	first, last = first+leaf.Mod(-first, step), last+leaf.Mod(-last, step)
	if last < first || (last-first)/step >= maxRuns {
		return leaf.Grid{}
	}
	return leaf.Between(min(first, last-step), last, step)
}

// NamesInfoLabels reports whether a selector is the second argument of info, whose matchers say which labels to add.
func NamesInfoLabels(selector parser.Expr, path []parser.Node) bool {
	if len(path) == 0 {
		return false
	}
	call, ok := path[len(path)-1].(*parser.Call)
	return ok && call.Func.Name == "info" && call.Args[0] != selector
}

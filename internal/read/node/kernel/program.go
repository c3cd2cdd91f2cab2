// Package kernel evaluates a leaf's per-series expression, such as rate(x[5m]) * 8, over stored series.
//
// The result is that of Prometheus' engine, annotations included: bit for bit, except that sums and means of a window are
// rounded once, whatever the order of their terms. Most kernels slide, so their cost grows with samples plus steps.
// Functions that have no kernel, and windows over native histograms other than the rate of a steady counter, call
// Prometheus' own implementation for each step. The code calls that the stock function.
//
// A Program is one window function, followed by stages, which are pointwise operations. A kernel is our implementation of a
// window function. Its reach is how far back from a step it looks. A frame is one series' samples, cut into windows. A strip
// is up to 16 sibling series, which share their timestamps. Each series is a lane of the strip, and a row has all lanes'
// values at one time.
//
// A Program is immutable and may be shared. Each goroutine needs its own Runner. Begin with program.go (compiling),
// runner.go (one series) and frame.go. batch.go, strips.go and lanes.go evaluate whole strips.
package kernel

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/tenant"
)

// Program is a compiled Leaf.Series.
type Program struct {
	*expression
	reach int64    // of the window
	inner *Program // of the subquery, if the window is one
	// If the leaf fixes a name, that is metric, and notCounter is what a rate of it raises, or "".
	metric     string
	notCounter string
}

// expression is the part of a Program that depends only on the text.
type expression struct {
	text   string
	window window
	stages []stage // pointwise operations, innermost first

	// If the window is a subquery, it holds the values of inner at the multiples of every.
	inner *expression
	every int64

	twin *expression // for deltas, or nil
}

// parsed remembers recent expressions by the hash of their text. It is a memo of a pure function,
// so it can change only how long Compile takes. A fleet's dashboards use a few hundred texts.
var parsed [1024]atomic.Pointer[expression]

// Compile prepares the per-series expression of l.
func Compile(l *leaf.Leaf) (*Program, error) {
	slot := &parsed[xxhash.Sum64String(l.Series)%uint64(len(parsed))]
	e := slot.Load()
	if e == nil || e.text != l.Series {
		var err error
		if e, err = parse(l.Series); err != nil {
			return nil, fault.Invalid("per-series expression %q: %v", l.Series, err)
		}
		slot.Store(e)
	}
	if e.window.keeps != (l.Op == leaf.Samples) {
		return nil, fault.Invalid("per-series expression %q does not go with the aggregation %s", l.Series, l.Op)
	}
	p, ok := e.program(l.Metric(), l.Reach)
	if !ok {
		return nil, fault.Invalid("per-series expression %q cannot reach back %d ms", l.Series, l.Reach)
	}
	return p, nil
}

func (e *expression) program(metric string, reach int64) (p *Program, ok bool) {
	p = &Program{expression: e, reach: reach, metric: metric}
	if e.window.wantsCounterName {
		p.notCounter = notCounterNote(metric)
	}
	if e.inner != nil {
		p.reach = e.window.length.Milliseconds()
		p.inner, ok = e.inner.program(metric, reach-p.reach)
		return p, ok && reach > p.reach
	}
	return p, reach >= 1 && (e.window.length == 0 || e.window.length.Milliseconds() == reach)
}

// notCounterNote returns the info that rate and increase raise for a metric, or "".
func notCounterNote(metric string) string {
	for _, suffix := range [...]string{"_total", "_bucket", "_sum", "_count"} {
		if strings.HasSuffix(metric, suffix) {
			return ""
		}
	}
	if metric == "" {
		return ""
	}
	return annotations.NewPossibleNonCounterInfo(tenant.Metric(metric), posrange.PositionRange{}).Error()
}

func parse(text string) (*expression, error) {
	node, err := parser.NewParser(parser.Options{EnableExperimentalFunctions: true}).ParseExpr(text)
	if err != nil {
		return nil, err
	}
	e, err := expressionOf(node)
	e.text = text
	return e, err
}

func expressionOf(node parser.Expr) (e *expression, err error) {
	e = new(expression)
	for node != nil && err == nil {
		node, err = e.peel(node)
	}
	slices.Reverse(e.stages)
	e.twin = e.twinForDeltas()
	return e, err
}

var errNotPerSeries = errors.New("it is not a function of one series and constants")

// peel compiles the outermost operation, and returns its operand, or nil after the selector.
func (e *expression) peel(node parser.Expr) (parser.Expr, error) {
	switch n := node.(type) {
	case *parser.ParenExpr:
		return n.Expr, nil
	case *parser.VectorSelector:
		e.window = window{kernel: selectValue, ofRows: lastOfRows{}, selects: true, tail: 1, needs: needsLast}
		return nil, checkSelector(n)
	case *parser.MatrixSelector:
		e.window = window{keeps: true, length: n.Range}
		return nil, checkSelector(n.VectorSelector.(*parser.VectorSelector))
	case *parser.UnaryExpr:
		if n.Op == parser.SUB {
			e.stages = append(e.stages, negation())
		}
		return n.Expr, nil
	case *parser.BinaryExpr:
		operand, other, swapped := n.LHS, n.RHS, n.LHS.Type() == parser.ValueTypeScalar
		if swapped {
			operand, other = other, operand
		}
		c, ok := constant(other)
		if !ok {
			return nil, errNotPerSeries
		}
		s, err := binaryStage(n, c, swapped)
		e.stages = append(e.stages, s)
		return operand, err
	case *parser.Call:
		return e.peelCall(n)
	}
	return nil, errNotPerSeries
}

func (e *expression) peelCall(n *parser.Call) (parser.Expr, error) {
	c, err := newCall(n)
	if err != nil {
		return nil, err
	}
	switch operand := unwrap(n.Args[c.operand]).(type) {
	case *parser.MatrixSelector:
		n.Args[c.operand] = operand
		e.window = windowOf(c, operand.Range)
		vs := operand.VectorSelector.(*parser.VectorSelector)
		if n.Func.Name == "predict_linear" {
			c.offset = vs.OriginalOffset.Milliseconds()
			vs.OriginalOffset = 0
		}
		return nil, checkSelector(vs)
	case *parser.SubqueryExpr:
		return nil, e.peelSubquery(c, operand)
	case *parser.VectorSelector:
		if n.Func.Name == "timestamp" {
			e.window = window{kernel: selectTimestamp, tail: 1, needs: needsLast}
			return nil, checkSelector(operand)
		}
	}
	e.stages = append(e.stages, functionStage(c))
	return n.Args[c.operand], nil
}

func checkSelector(vs *parser.VectorSelector) error {
	if vs.Name != leaf.Placeholder || len(vs.LabelMatchers) != 1 || vs.OriginalOffset != 0 || vs.Timestamp != nil || vs.StartOrEnd != 0 {
		return fmt.Errorf("its selector must be a bare %s", leaf.Placeholder)
	}
	return nil
}

// call is one of Prometheus' functions, with constants for all arguments but one.
type call struct {
	*parser.Call
	run     promql.FunctionCall
	operand int       // the argument that is not constant
	params  []float64 // the others
	// horizon, if set, gives predict_linear's parameter for a step's time, in place of params[0].
	horizon func(t int64) float64
	// offset is how long after a step's time predict_linear is evaluated. The leaf's grid has been moved back by that.
	offset int64
}

func newCall(n *parser.Call) (*call, error) {
	c := &call{Call: n, run: promql.FunctionCalls[n.Func.Name], operand: -1}
	for i, arg := range n.Args {
		if v, ok := constant(arg); ok {
			c.params = append(c.params, v)
		} else if horizon := split.OfTime(arg); horizon != nil && n.Func.Name == "predict_linear" {
			c.params = append(c.params, 0)
			c.horizon = horizon
		} else {
			c.operand = i
		}
	}
	if c.run == nil || len(c.params) != len(n.Args)-1 || needsOtherSeries(n.Func.Name) {
		return nil, errNotPerSeries
	}
	return c, nil
}

func needsOtherSeries(function string) bool {
	switch function {
	case "absent", "absent_over_time", "scalar", "start_timestamp":
		return true
	}
	return false
}

func constant(node parser.Expr) (float64, bool) {
	n, ok := unwrap(node).(*parser.NumberLiteral)
	if !ok {
		return 0, false
	}
	return n.Val, true
}

func unwrap(node parser.Expr) parser.Expr {
	for {
		p, ok := node.(*parser.ParenExpr)
		if !ok {
			return node
		}
		node = p.Expr
	}
}

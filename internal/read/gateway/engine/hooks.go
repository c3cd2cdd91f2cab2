package engine

import (
	"context"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/delta"
	"harborline.example/tidemark/internal/read/gateway/notes"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/yield"
)

// Prometheus' engine has no extension points, so init wraps every entry of its global function table. The wrappers let a
// query stop in the middle of a series, record annotations by expression node, and evaluate series of deltas.
//
// A wrapper finds its query's state in the spare capacity of the call's argument slice: for n arguments, at args[:n+1][n].
// The engine sees only the first n. Other files pass state to their own functions in the same way (see rewrite.go).

// pointsPerLook is how many points the window functions take between looks at the context and the clock.
const pointsPerLook = 1 << 12

// A hook sees each call of one function of an expression. Prometheus' engine gives a function nothing of the query but
// its arguments, so the hook lies just past the end of those. It fails by panicking, as the engine's evaluator does.
type hook struct {
	parser.NumberLiteral
	*watch
	site int
}

// A watch is what the hooks of one evaluation share.
type watch struct {
	ctx    context.Context
	raised *notes.Ledger
	charge func(int) error
	points int
	clock  yield.Clock
}

// hooked prepares what Bind has returned, and returns it. Its functions then stop when ctx ends, and leave their annotations in raised.
func hooked(ctx context.Context, expr parser.Expr, raised *notes.Ledger, charge func(int) error) parser.Expr {
	w := &watch{ctx: ctx, raised: raised, charge: charge}
	split.EachSite(expr, func(site int, n parser.Expr) {
		if c, ok := n.(*parser.Call); ok {
			c.Args = append(c.Args, &hook{watch: w, site: site})[:len(c.Args)]
		}
	})
	return expr
}

// The function table has no lock, so it is changed only at start-up. A call with no hook behaves as in Prometheus.
func init() {
	for name := range parser.Functions {
		call := promql.FunctionCalls[name]
		if call == nil {
			continue
		}
		ofDeltas := delta.Function(name)
		promql.FunctionCalls[name] = func(v []promql.Vector, m promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			var h *hook
			if n := len(args); cap(args) > n {
				h, _ = args[:n+1][n].(*hook)
			}
			if h == nil {
				return call(v, m, args, enh)
			}
			if len(m) > 0 {
				h.count(len(m[0].Floats) + 16*len(m[0].Histograms))
			}
			run := call
			if ofDeltas != nil && delta.Applies(m, args) {
				run = ofDeltas
			}
			out, raised := run(v, m, args, enh)
			before := h.raised.Bytes()
			if len(raised) > 0 {
				h.raised.Raise(h.site, enh.Ts, raised)
				if err := h.charge(h.raised.Bytes() - before); err != nil {
					panic(err)
				}
			}
			return out, nil
		}
	}
}

// count stops a window function when the context ends. The engine looks only between series, and the steps of one can take hours.
func (w *watch) count(points int) {
	w.points += 8 + points
	if w.points < pointsPerLook {
		return
	}
	w.points = 0
	w.clock.Tick()
	if w.ctx.Err() != nil {
		panic(w.ctx.Err())
	}
}

package engine

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/yield"
)

// pointsPerLook is how many points the window functions take between looks at the context and the clock.
const pointsPerLook = 1 << 12

// An interrupter stops a window function's evaluation when its context ends. Prometheus' engine looks only between series,
// and the steps of one series can take hours. The engine gives a function nothing of the query but its arguments, so
// the interrupter lies just past the end of those.
type interrupter struct {
	parser.NumberLiteral
	ctx    context.Context
	points int
	clock  yield.Clock
}

func takesWindow(f *parser.Function) bool { return slices.Contains(f.ArgTypes, parser.ValueTypeMatrix) }

// interruptible prepares an expression that is this evaluation's own, and returns it.
func interruptible(ctx context.Context, expr parser.Expr) parser.Expr {
	in := &interrupter{ctx: ctx}
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if c, ok := n.(*parser.Call); ok && takesWindow(c.Func) {
			c.Args = append(c.Args, in)[:len(c.Args)]
		}
		return nil
	})
	return expr
}

// The table is the engine's only way in, and has no lock. For other expressions the functions do as before.
func init() {
	for name, f := range parser.Functions {
		call := promql.FunctionCalls[name]
		if call == nil || !takesWindow(f) {
			continue
		}
		promql.FunctionCalls[name] = func(v []promql.Vector, m promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			if n := len(args); cap(args) > n && len(m) > 0 {
				if in, ok := args[:n+1][n].(*interrupter); ok {
					in.count(len(m[0].Floats) + 16*len(m[0].Histograms))
				}
			}
			return call(v, m, args, h)
		}
	}
}

func (in *interrupter) count(points int) {
	if in.points += 8 + points; in.points < pointsPerLook {
		return
	}
	in.points = 0
	if in.clock.Tick(); in.ctx.Err() != nil {
		panic(in.ctx.Err()) // which is how the engine's evaluator fails
	}
}

package engine

import (
	"context"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/pattern"
)

// replacedName is of a function that stands in for a label_replace with a slow expression, since Prometheus' own cannot be stopped.
const replacedName = "tidemark_replaced"

// A replacing lies past the end of such a call's arguments, as a hook does.
type replacing struct {
	parser.NumberLiteral
	ctx         context.Context
	replacer    *pattern.Replacer
	source, set string
	results     map[string]replaced // by the bytes of a series' labels, since it comes again at every step
	buf         []byte
}

// replaced is what label_replace makes of one series.
type replaced struct {
	series labels.Labels
	named  bool // The call has set the name, which then stays though an earlier operation was to drop it.
}

// withStoppableReplacing prepares an expression that is this evaluation's own, and returns it.
func withStoppableReplacing(ctx context.Context, expr parser.Expr) parser.Expr {
	for _, operand := range operandsOf(expr) {
		*operand = withStoppableReplacing(ctx, *operand)
	}
	call, ok := expr.(*parser.Call)
	if !ok || call.Func.Name != "label_replace" || !pattern.Of(textOf(call.Args[4])).Slow() {
		return expr
	}
	set := textOf(call.Args[1])
	replacer, err := pattern.NewReplacer(textOf(call.Args[4]), textOf(call.Args[2]))
	if err != nil || !model.UTF8Validation.IsValidLabelName(set) {
		return expr // The engine has the words for that.
	}
	state := &replacing{ctx: ctx, replacer: replacer, source: textOf(call.Args[3]), set: set, results: map[string]replaced{}}
	own := ownCall(replacedName, state, call.Args[0])
	own.PosRange = call.PosRange
	return own
}

func init() {
	promql.FunctionCalls[replacedName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		r := args[:2][1].(*replacing)
		for _, s := range v[0] {
			result := r.apply(s.Metric)
			s.Metric = result.series
			s.DropName = s.DropName && !result.named
			h.Out = append(h.Out, s)
		}
		return h.Out, nil
	}
}

func (r *replacing) apply(series labels.Labels) replaced {
	r.buf = series.Bytes(r.buf)
	if result, known := r.results[string(r.buf)]; known {
		return result
	}
	value, matches := r.replacer.Replace(r.ctx, series.Get(r.source))
	if r.ctx.Err() != nil {
		panic(r.ctx.Err()) // which is how the engine's evaluator fails
	}
	if matches {
		series = labels.NewBuilder(series).Set(r.set, value).Labels()
	}
	result := replaced{series: series, named: matches && r.set == model.MetricNameLabel}
	r.results[string(r.buf)] = result
	return result
}

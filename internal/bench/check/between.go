package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/oracle"
)

// Bounds holds the samples that an answer must count, and those with all that it may count too. No value is negative.
type Bounds struct {
	Least, Most oracle.Stored
	// Open holds the times of the samples that only Most has, in order.
	Open []int64
}

// Between compares an answer with Prometheus' engine. A step that reads no open sample has one right answer. Any other lies
// between the answers over the two bounds if the query only adds samples up, and is otherwise unsettled.
func Between(ctx context.Context, q client.Query, a client.Answer, b Bounds) (v Verdict, err error) {
	expr, err := oracle.Parse(q.Expr)
	if err != nil {
		return v, err
	}
	rest := gridOf(q)
	got, err := rest.decode(a.Body)
	if err != nil {
		return Verdict{Mismatch: err.Error()}, nil
	}
	reach := Reach(expr)
	isOpen := func(t int64) bool {
		i, _ := slices.BinarySearch(b.Open, t-reach)
		return i < len(b.Open) && b.Open[i] <= t
	}
	for rest.steps > 0 && v.Mismatch == "" && err == nil {
		run := grid{rest.start, rest.step, 1}
		for run.steps < rest.steps && isOpen(run.at(run.steps)) == isOpen(run.start) {
			run.steps++
		}
		rest = rest.from(run.end() + 1)
		switch {
		case !isOpen(run.start):
			_, v.Mismatch, err = compare(ctx, b.Least, expr, run, got, a.ErrorBound)
			v.Steps += run.steps
		case onlyAdds(expr):
			v.Mismatch, err = b.enclose(ctx, q.Expr, run, got)
			v.Steps += run.steps
		default:
			v.Unsettled += run.steps
		}
	}
	return v, err
}

// onlyAdds reports whether a further sample can only raise an expression's points.
func onlyAdds(expr parser.Expr) bool {
	switch e := unwrap(expr).(type) {
	case *parser.AggregateExpr:
		return e.Op == parser.SUM && onlyAdds(e.Expr)
	case *parser.Call:
		if e.Func.Name == "sum_over_time" || e.Func.Name == "count_over_time" {
			_, plain := e.Args[0].(*parser.MatrixSelector)
			return plain
		}
	}
	return false
}

// enclose describes the first point that lies outside the bounds. A missing point is 0, and a histogram is its count.
func (b Bounds) enclose(ctx context.Context, query string, g grid, got result) (string, error) {
	least, most := result{}, result{}
	if err := oracle.Eval(ctx, b.Least, query, g.start, g.end(), g.step, least.addSample); err != nil {
		return "", err
	}
	if err := oracle.Eval(ctx, b.Most, query, g.start, g.end(), g.step, most.addSample); err != nil {
		return "", err
	}
	size := func(p point) float64 {
		if p.values == nil {
			return 0
		}
		return p.values[0]
	}
	for i := range g.steps {
		t := g.at(i)
		for _, step := range []map[string]point{least[t], got[t]} {
			for key, p := range step {
				low, value, high := size(least[t][key]), size(got[t][key]), size(most[t][key])
				if isWithin := low <= value && value <= high; !isWithin {
					return fmt.Sprintf("at %d: %v is %v, want %v to %v", t, p.labels, value, low, high), nil
				}
			}
		}
	}
	return "", nil
}

package engine_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/tenant"
)

var deltaCrossings = flag.Uint64("delta-crossings", 4, "how many random crossings to try with deltas")

var counterFunctions = []string{"rate", "increase", "irate", "resets"}

// deltaPaths has a form for each way of evaluating a function of counters. $f is the function, and $w a window.
var deltaPaths = []string{
	// Leaves.
	`$f(c_total{job="$job"}[$w])`, `sum by (job) ($f(c_total[$w]) * 8 > 0.0123)`, `sum($f(g[$w]))`, `sum(sin($f(typed[$w])))`,
	`quantile by (pod) (0.7, $f(c_total[$w]))`, `max(topk(2, sum by (instance) ($f(c_total[$w]))))`, `count(count by (pod) ($f(c_total[$w]) > 0))`,
	// Long windows, and other times.
	`sum by (job) ($f(c_total[3h]))`, `sum($f(c_total[30d]))`, `sum($f(c_total[$w] offset 47s))`, `sum($f(c_total[$w] offset -30s))`,
	`sum($f(c_total[$w] @ start()))`,
	// Leaves of samples.
	`sum($f(c_total[$w] anchored offset 47s))`, `sum($f(c_total[$w] smoothed))`, `sum($f(c_total[$w] anchored @ end()))`,
	`max_over_time(sum($f(c_total[$w] anchored))[2m:30s] offset 1m)`, `max_over_time(sum($f(c_total[$w] @ start()))[2m:30s] offset 1m)`,
	`sum($f(c_total[60.0005]))`, `quantile(scalar(sum($f(c_total[$w] @ start()))) / 1e7, g)`,
	`quantile(scalar(sum(increase(c_total{__temporality__="delta"}[$w] anchored @ start()))) / 1e7, g)`,
	`avg_over_time(increase(c_total{__temporality__="delta"}[$w] smoothed @ start())[2m:30s] offset 1m)`,
	// Subqueries, on the shards and above.
	`sum(avg_over_time($f(c_total[$w])[3m:30s]))`, `avg_over_time(sum($f(c_total[$w]))[3m:30s])`, `sum($f(c_total[3m:30s]))`,
	`sum($f($f(c_total[$w])[3m:30s]))`,
	// Joins, and selectors of several metrics.
	`sum by (node) ($f(c_total[$w]) * on (pod) group_left (node) meta)`, `sum($f(c_total[$w]) and on (pod) g > 9)`,
	`sum($f({__name__=~"c_.*|g"}[$w]))`, `sum($f({code="200"}[$w]))`,
	// Histograms.
	`sum($f(native[$w]))`, `histogram_quantile(0.9, $f(native[$w]))`, `histogram_avg($f(native[$w]))`, `$f(mixed[$w])`,
	`histogram_count(sum($f(native[$w])))`, `histogram_quantile(0.9, sum by (le) ($f(h_bucket[$w])))`,
	// Only the stored label counts.
	`sum without (__temporality__, pod, peer, instance) ($f(c_total[$w]))`, `sum($f(c_total{__temporality__="delta"}[$w]))`,
	`sum by (__temporality__) (label_replace($f(c_total[$w]), "__temporality__", "delta", "job", "j1"))`,
	`sum($f(label_replace(c_total, "__temporality__", "delta", "", "")[3m:30s]))`,
}

// TestFeaturesCrossedWithDeltas is TestFeaturesCrossed where half of the series hold deltas. It judges values and not annotations.
func TestFeaturesCrossedWithDeltas(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*deltaCrossings; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := scaleOf(seed).crossing(t, seed, func(c *crossing) {
				c.deltas = true
				c.paired = seed%5 == 3
			})
			c.addDeltaPaths()
			for range c.rounds {
				c.advance()
				if c.paired {
					c.chooseReplicas()
				}
				c.askAll()
			}
			if c.paired {
				c.showEveryReplica()
				c.askAll()
			}
			t.Log(c.seen)
			require.Positive(t, c.seen["cached summary"])
			require.Less(t, c.seen["unstable"]+c.seen["refused"], c.seen["answers"]/10, "too many answers were not judged")
		})
	}
}

func TestDeltasOfSeveralTenants(t *testing.T) {
	w, seenBy := tenantWorldOf(t, func() []promql.Series {
		s := promql.Series{Metric: labels.FromStrings("__name__", "c_total", "__temporality__", "delta", "code", "200")}
		for i := range int64(40) {
			s.Floats = append(s.Floats, promql.FPoint{T: noon - 10*minute + i*15*second, F: float64(i % 7)})
		}
		return []promql.Series{s}
	})
	g := w.gateway(engine.Config{Tenants: tenant.Of})
	for _, names := range tenantScopes {
		data := oracle.Queryable(slices.Collect(maps.Values(seenBy(names...).data)))
		for i, form := range deltaPaths {
			query := strings.NewReplacer("$f", counterFunctions[i%2], "$w", "2m", "$job", "").Replace(form)
			req := engine.Request{Query: query, Start: noon - 5*minute, End: noon, Step: minute}
			got, err := g.Query(tenant.With(t.Context(), tenant.ScopeOf(names, "main")), req)
			require.NoError(t, err, query)
			want := executeWithDeltas(stock(w.syntax), data, req)
			require.NoError(t, differs(query, &engine.Result{Value: got.Value}, nil, want), "%v: %s", names, query)
		}
	}
}

// Remote write can bring deltas of histograms that are not marked as gauges.
func TestDeltasThatFallRaiseNoWarningOfResets(t *testing.T) {
	w := newWorld(t, small)
	w.load(noon-minute, `h{__temporality__="delta"} {{count:2 buckets:[2]}} {{count:3 buckets:[3]}} {{count:1 buckets:[1]}} {{count:4 buckets:[4]}}`)
	w.now.Store(noon)
	g := w.gateway(engine.Config{})
	for _, query := range []string{"sum(histogram_count(increase(h[5m])))", "sum(histogram_count(increase(h[5m] anchored)))"} {
		require.NotNil(t, g.checkAgainst(engine.Request{Query: query, End: noon}, w.expect(engine.Request{Query: "vector(10)", End: noon})))
	}
}

func (c *crossing) addDeltaPaths() {
	for _, form := range deltaPaths {
		query := strings.NewReplacer("$f", oracle.Pick(c.r, counterFunctions...), "$w", oracle.Pick(c.r, c.windows...)).Replace(form)
		p := panel{query: query, span: c.span, step: oracle.Pick(c.r, c.steps...)}
		c.board = append(c.board, &crossPanel{panel: p, lookback: engine.DefaultLookback})
	}
}

// A referenceCall lies just past the arguments of a call, and has referenceOfDeltas evaluate its series of deltas.
type referenceCall struct{ parser.NumberLiteral }

// executeWithDeltas is Prometheus' answer, with the functions of counters as docs/sending.md defines them.
func executeWithDeltas(ng *promql.Engine, data storage.Queryable, req engine.Request) *promql.Result {
	res := executeEdited(ng, data, req, func(node parser.Node) {
		switch n := node.(type) {
		case *parser.VectorSelector:
			n.SkipHistogramBuckets = false
		case *parser.Call:
			if !slices.Contains(counterFunctions, n.Func.Name) {
				return
			}
			if _, ofSelector := n.Args[0].(*parser.MatrixSelector); ofSelector {
				n.Args = parser.Expressions{n.Args[0], &referenceCall{}}[:1]
			}
		}
	})
	res.Warnings = nil
	return res
}

func init() {
	for _, name := range counterFunctions {
		usual := promql.FunctionCalls[name]
		promql.FunctionCalls[name] = func(v []promql.Vector, m promql.Matrix, args parser.Expressions, enh *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			_, isReference := args[:cap(args)][cap(args)-1].(*referenceCall)
			if isReference && m[0].Metric.Get("__temporality__") == "delta" {
				return referenceOfDeltas(name, m[0], args, enh), nil
			}
			return usual(v, m, args, enh)
		}
	}
}

func referenceOfDeltas(function string, s promql.Series, args parser.Expressions, enh *promql.EvalNodeHelper) promql.Vector {
	window := args[0].(*parser.MatrixSelector)
	if selector := window.VectorSelector.(*parser.VectorSelector); selector.Anchored || selector.Smoothed {
		end := enh.Ts
		if selector.Timestamp != nil {
			end = *selector.Timestamp
		}
		end -= selector.OriginalOffset.Milliseconds()
		outside := func(t int64) bool { return t <= end-window.Range.Milliseconds() || t > end }
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return outside(p.T) })
		s.Histograms = slices.DeleteFunc(slices.Clone(s.Histograms), func(p promql.HPoint) bool { return outside(p.T) })
	}
	if len(s.Floats)+len(s.Histograms) == 0 {
		return enh.Out
	}
	if function == "resets" {
		return append(enh.Out, promql.Sample{})
	}
	sum, _ := promql.FunctionCalls["sum_over_time"](nil, promql.Matrix{s}, args, enh)
	if function != "increase" && len(sum) > 0 {
		sum[0].F /= window.Range.Seconds()
		if sum[0].H != nil {
			sum[0].H.Div(window.Range.Seconds())
		}
	}
	return sum
}

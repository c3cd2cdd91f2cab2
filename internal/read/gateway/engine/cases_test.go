package engine_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// TestReportedFaults rules out wrong answers that users of other systems have met. Each case asks on the exact path,
// and from a summary that was warm before the writes arrived in the order given.
func TestReportedFaults(t *testing.T) {
	const zero = noon - 3*minute
	f := func(name, query string, start, end int64, writes []string, want ...float64) {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, small)
			w.now.Store(noon)
			g := w.gateway(engine.Config{})
			req := engine.Request{Query: query, Start: zero + start*second, End: zero + end*second, Step: minute}
			wider := req
			wider.End += minute
			g.warm(wider)
			for _, series := range writes {
				w.load(zero, series)
				g.awaitSummary(req)
				g.wantTrace(req, engine.PathSummary, false)
			}
			req.Exact = true
			var got []float64
			for _, p := range answerOf(g.wantTrace(req, engine.PathExact, false).Value, nil).Matrix[0].Floats {
				got = append(got, p.F)
			}
			if !slices.EqualFunc(got, want, oracle.Tolerance{Relative: 1e-12}.Same) {
				t.Errorf("got %v, want %v", got, want)
			}
		})
	}
	disorder := []string{`c _ 10 _ 30`, `c _ _ 20`, `c _ _ _ _ 40`}
	f("a sample out of order is no reset", `increase(c[1m])`, 60, 60, disorder, 40)
	f("nor counted as one", `resets(c[1m])`, 60, 60, disorder, 0)
	f("delayed samples leave no gap", `sum(increase(c[1m]))`, 60, 180, []string{`c 0+1x4 _x4 9+1x3`, `c _x5 5+1x3`}, 4, 4, 4)
	f("a late bucket leaves no spike", `histogram_quantile(0.9, sum by (le) (rate(h_bucket[1m])))`, 60, 60,
		[]string{`h_bucket{le="1"} 0+10x4`, `h_bucket{le="+Inf"} 0+20x4`, `h_bucket{le="2"} 0+20x3`, `h_bucket{le="2"} _x4 80`}, 1.8)
	f("steps on the minute", `sum(g)`, 0, 120, []string{`g 0+1x12`}, 0, 4, 8)
	f("steps on another grid", `sum(g)`, 20, 140, []string{`g 0+1x12`}, 1, 5, 9)
	f("aggregates do not trail", `sum(rate(c[1m]))`, 60, 60, []string{`c{pod="a"} 0+15x4`, `c{pod="b"} 0+45x4`}, 4)
}

func TestAShardWithNoValidResultIsNotAShardWithNoData(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for i := range 8 {
		w.load(noon, fmt.Sprintf(`m{i="%d"} 1`, i))
	}
	mixed := labels.FromStrings("__name__", "m", "i", "histogram")
	w.shardOf(mixed).AppendHistogram(mixed, noon, nil, &histogram.FloatHistogram{Count: 1, ZeroCount: 1})
	g, req := w.gateway(engine.Config{}), engine.Request{Query: `sum(m)`, End: noon}
	for _, path := range []string{engine.PathExact, engine.PathSummary} {
		res, err := g.Query(t.Context(), req)
		must(t, err)
		if res.Trace.Path != path || len(answerOf(res.Value, nil).Matrix) != 0 || len(res.Warnings) != 1 {
			t.Errorf("%s: %+v", path, res)
		}
		g.warm(req)
	}
}

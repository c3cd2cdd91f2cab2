package engine_test

import (
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestASumOfTwoHistogramsKeepsTheStepAtWhichOneRestarts(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.load(noon-minute, `a{gate="1",lane="1"} {{count:9 sum:9 buckets:[9]}}x2 {{count:1 sum:1 buckets:[1]}}x1`)
	w.load(noon-minute, `a{gate="1",lane="2"} {{count:4 sum:4 buckets:[4]}}x4`)
	w.load(noon-minute, `b{gate="1",lane="1"} {{count:20 sum:20 buckets:[20]}}x4`)
	g := w.gateway(engine.Config{})
	for query, want := range map[string][]float64{
		`histogram_count(a + b)`:                                     {29, 29, 29, 21, 21},
		`histogram_sum(b - a)`:                                       {11, 11, 11, 19, 19},
		`histogram_count(b + a + b)`:                                 {49, 49, 49, 41, 41},
		`sum(histogram_count(a + on (gate) group_left b))`:           {53, 53, 53, 45, 45},
		`sum(histogram_count(b + ignoring (lane) group_right a))`:    {53, 53, 53, 45, 45},
		`histogram_count(sum(a + on (gate) group_left a{lane="1"}))`: {31, 31, 31, 7, 7},
		`count(timestamp(a + b))`:                                    {1, 1, 1, 1, 1},
	} {
		res := g.check(engine.Request{Query: query, Start: noon - minute, End: noon, Step: 15 * second})
		var got []float64
		for _, p := range res.Value.(promql.Matrix)[0].Floats {
			got = append(got, p.F)
		}
		require.Equal(t, want, got, query)
		for _, warning := range res.Warnings {
			require.NotRegexp(t, "conflicting counter resets.* (addition|subtraction)", warning, query)
		}
	}
}

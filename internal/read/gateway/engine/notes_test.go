package engine_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// TestAnnotationsAreThoseOfOneEvaluation asks for ranges whole, in slices, and as refreshes of a cached result.
func TestAnnotationsAreThoseOfOneEvaluation(t *testing.T) {
	const custom = `{{schema:-53 custom_values:[%d] count:2 sum:1 buckets:[1 1]}}`
	w := newWorld(t, small)
	w.now.Store(noon)
	for _, line := range []string{
		`g{pod="a"} 1+1x80`, `g{pod="b"} 5+2x80`, `q 0.5x70 0.25x9`, `rising 2+1x80`, `patchy 2x50 NaN 3x28`,
		`early{pod="a"} {{count:1 sum:1 buckets:[1]}}x50 1x29`, `late{pod="a"} 1x20 {{count:1 sum:1 buckets:[1]}}x59`,
		`blip 1x60 {{count:1 sum:1 buckets:[1]}} 1x18`,
		`b_bucket{le="1"} 1x55 9x9 1x14`, `b_bucket{le="+Inf"} 5x80`,
		`h{pod="a"} {{count:1 sum:1 buckets:[1]}}+{{count:1 sum:1 buckets:[1]}}x80`,
		`h{pod="b"} {{count:9 sum:9 buckets:[9]}}x63 {{count:1 sum:1 buckets:[1]}}x16`,
		`c{pod="a"} ` + fmt.Sprintf(custom, 1) + `x80`, `c{pod="b"} ` + fmt.Sprintf(custom, 2) + `x80`,
	} {
		w.load(noon-20*minute, line)
	}
	for _, c := range []struct {
		query      string
		span, step int64
		says       string
	}{
		{`sort(g)`, 30 * second, minute, "sort is ineffective"},
		{`quantile(time(), quantile_over_time(scalar(q), g[1m]))`, 5 * minute, 15 * second, "quantile value"},
		{`quantile(scalar(rising), g)`, 10 * minute, 15 * second, "quantile value"},
		{`quantile(scalar(patchy), g)`, 10 * minute, 15 * second, "got NaN"},
		{`max_over_time(sort(g)[1s:7m])`, 10 * minute, 15 * second, "sort is ineffective"},
		{`max(max_over_time((blip + 1)[30s:15s]))`, 10 * minute, 2 * minute, "incompatible sample types"},
		{`max(abs(g) or late) + max(early)`, 12 * minute, 15 * second, "ignored histogram"},
		{`max(late) + max(g or early)`, 12 * minute, 15 * second, "ignored histogram"},
		{`sum(sum_over_time(c[1m]))`, 5 * minute, 15 * second, "reconciled"},
		{`histogram_quantile(0.5, b_bucket)`, 10 * minute, 15 * second, "monotonicity"},
		{`histogram_quantile(0.5, b_bucket) + histogram_quantile(time() / time(), b_bucket)`, 10 * minute, 15 * second, "monotonicity"},
		{`max_over_time(histogram_quantile(0.5, b_bucket @ 1700006100)[1m:20s])`, 10 * minute, 15 * second, "monotonicity"},
		{`histogram_count(sum(h))`, 10 * minute, 15 * second, "conflicting counter resets"},
		{`sum(histogram_sum(sum_over_time(h[1m])))`, 10 * minute, 15 * second, "conflicting counter resets"},
		{`histogram_count(sum(c))`, 5 * minute, 15 * second, ""},
		{`histogram_count(sum(rate(c[1m])))`, 5 * minute, 15 * second, ""},
	} {
		for _, width := range []int{math.MaxInt, 3} {
			t.Run(fmt.Sprint(c.query, " in slices of ", width), func(t *testing.T) {
				g := w.gateway(engine.Config{})
				g.SliceAt(width)
				for _, end := range []int64{noon - 2*minute, noon - minute, noon} {
					req := engine.Request{Query: c.query, Start: end - c.span, End: end, Step: c.step}
					got, err := g.Query(t.Context(), req)
					require.NoError(t, differs(req.Query, got, err, w.expect(req)))
					if end == noon {
						require.Contains(t, strings.Join(slices.Concat(got.Warnings, got.Infos), ""), c.says)
					}
				}
			})
		}
	}
}

func TestAGroupWithSeveralFaultsAlwaysHasTheSameWarnings(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for _, line := range []string{`a{pod="1"} 1x9`, `b{pod="2"} {{count:1 sum:1 buckets:[1]}}x9`, `c{pod="3"} {{schema:-53 custom_values:[1] count:1 sum:1 buckets:[1]}}x9`} {
		w.load(noon-2*minute, line)
	}
	g := w.gateway(engine.Config{})
	for query, faults := range map[string]int{`sum({pod=~".+"})`: 2, `sum({pod=~".+"} unless none)`: 2, `sum({pod=~"2|3"})`: 1} {
		for range 20 {
			got, err := g.Query(t.Context(), engine.Request{Query: query, Start: noon - minute, End: noon, Step: 15 * second})
			require.NoError(t, err)
			require.Len(t, got.Warnings, faults, query)
			require.Contains(t, slices.Max(got.Warnings), `schemas for metric name "b"`)
		}
	}
}

func TestASummaryDoubtsANameWhoseValuesAreAllDropped(t *testing.T) {
	w, g := hotWorld(t)
	req := lastHour(`sum(clamp(rate(g[1m]), 9, 0))`, noon)
	g.warm(req)
	res := w.gateway(engine.Config{}).check(req)
	require.Equal(t, engine.PathSummary, res.Trace.Path)
	require.Len(t, res.Infos, 1)
}

// Another gateway may have the memory to find the warning, and must not take this one's result.
func TestAResultThatMayLackAWarningIsNotCached(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod := range 100 {
		w.load(noon-20*minute, fmt.Sprintf(`h{pod="%d"} {{count:9 sum:9 buckets:[9]}}x80`, pod))
	}
	g := w.gateway(engine.Config{Memory: 1 << 20})
	for range 2 {
		res := g.check(engine.Request{Query: `histogram_count(sum(h))`, Start: noon - 10*minute, End: noon, Step: 15 * second})
		require.True(t, res.Lenient())
		require.Zero(t, res.Trace.Leaves[0].CachedSteps)
	}
}

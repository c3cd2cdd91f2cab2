package eval

import (
	"net/url"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/ruleset"
)

func expanderOf(t testing.TB, n int) (x *expander, samples []promql.Sample) {
	for i := range n {
		samples = append(samples, promql.Sample{Metric: labels.FromStrings("pod", strconv.Itoa(i)), F: float64(i)})
	}
	return &expander{Evaluator: &Evaluator{ExternalURL: &url.URL{}}, ctx: t.Context(), rule: &ruleset.Rule{}}, samples
}

func BenchmarkExpandAll(b *testing.B) {
	for _, n := range []int{1, 100} {
		b.Run(strconv.Itoa(n), func(b *testing.B) {
			x, samples := expanderOf(b, n)
			for b.Loop() {
				x.expandAll("{{ $labels.pod }} is at {{ $value | humanize }}", samples)
			}
		})
	}
}

func (x *expander) expandAll(text string, samples []promql.Sample) []string {
	results := make([]string, len(samples))
	for i, sample := range samples {
		results[i], _ = x.expand(text, sample)
	}
	return results
}

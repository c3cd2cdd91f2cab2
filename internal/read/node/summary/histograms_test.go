package summary

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

// The summary is a float a step, but a long run of backfill has no room for the histograms that those are made of.
func TestASmallSummaryOfWideHistogramsWarmsInShortRuns(t *testing.T) {
	const width, span = 1000, 24 * hour
	w, s := newWorld(t, 1, Config{Budget: 32 << 20}), promql.Series{Metric: pod(0)}
	for at := epoch - span - hour; at <= epoch; at += 4 * minute {
		n := float64(len(s.Histograms) + 1)
		s.Histograms = append(s.Histograms, promql.HPoint{T: at, H: &histogram.FloatHistogram{
			Schema: 8, Count: n * width, PositiveSpans: []histogram.Span{{Length: width}}, PositiveBuckets: slices.Repeat([]float64{n}, width),
		}})
	}
	oracle.Write(w.shards[0], s)
	w.written[s.Metric.String()] = &s
	counts := *sumOf(false, "service")
	counts.Series, counts.DropName = "histogram_count(_)", true
	l := leaf.New(counts)
	id := w.add(l, plan.Window{Step: step, Span: span})
	w.pass(30*second, 5*second, nil)
	w.served(id, l, w.last(span, step))
}

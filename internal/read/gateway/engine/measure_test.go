package engine_test

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func sumOf(metric string, without bool, grouping ...string) *leaf.Leaf {
	name := labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)
	return leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{name}, Op: leaf.Sum, Grouping: grouping, Without: without})
}

func TestMeasureCountsSeriesAndGroups(t *testing.T) {
	g := noisyWorld(t, 200).gateway(engine.Config{})
	for l, want := range map[*leaf.Leaf]demand.Size{
		sumOf("load", false):                  {Series: 800, Groups: 1},
		sumOf("load", false, "job", "method"): {Series: 800, Groups: 400},
		sumOf("load", false, "unknown"):       {Series: 800, Groups: 1},
		sumOf("load", true, "method"):         {Series: 800, Groups: 200},
		sumOf("unknown", false, "job"):        {},
	} {
		got, err := g.Measure(t.Context(), l)
		require.NoError(t, err)
		require.Equal(t, want, got, l.Selector(), l.Grouping)
	}
}

// BenchmarkMeasure includes the nodes' work.
func BenchmarkMeasure(b *testing.B) {
	g, l := wideWorld(b, 100_000, minute).gateway(engine.Config{}), sumOf("latency_bucket", false, "job", "le", "namespace", "pod")
	for b.Loop() {
		_, err := g.Measure(b.Context(), l)
		must(b, err)
	}
}

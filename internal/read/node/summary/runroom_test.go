package summary

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

// largestRun warms a summary, and returns the size of the largest table that a run of backfill has filled.
func (w *world) largestRun(l *leaf.Leaf, window plan.Window) (most int) {
	id := w.add(l, window)
	for range 3 {
		w.startAll()
		for _, p := range w.parts() {
			sc := newScratch(p.feed)
			for r := p.beginRun(never, sc); r != nil; r = p.beginRun(never, sc) {
				table := r.table
				finishRuns([]*run{r}, sc)
				most = max(most, table.Bytes())
				w.check(p, r.err)
			}
		}
		w.clock.Add(pollEvery)
		w.tick(context.Background())
	}
	require.True(w, w.read(id, l, w.last(30*minute, 15*second)).whole())
	return most
}

func TestARunOfBackfillIsSizedByItsCells(t *testing.T) {
	const budget = 32 << 20
	window := plan.Window{Step: second, Span: hour}
	for op, param := range map[leaf.Op]float64{leaf.Quantile: 0.99, leaf.TopK: 5000} {
		t.Run(op.String(), func(t *testing.T) {
			w := newWorld(t, 1, Config{Budget: 8 * budget})
			for i := range 1500 {
				for at := w.now() - hour - 4*minute; at <= w.now(); at += 4 * minute {
					w.write(pod(i), at, float64(i))
				}
			}
			l := leaf.New(leaf.Leaf{Matchers: selector("m"), Series: "_", Reach: lookback, Op: op, Param: param})
			require.Less(t, w.largestRun(l, window), budget)
		})
	}
	t.Run("histograms", func(t *testing.T) {
		w := newWorld(t, 1, Config{Budget: 2 * budget})
		h := &histogram.FloatHistogram{Count: 100, PositiveSpans: []histogram.Span{{Length: 100}}, PositiveBuckets: make([]float64, 100)}
		for i := range h.PositiveBuckets {
			h.PositiveBuckets[i] = 1
		}
		for i := range 30 {
			for at := w.now() - hour - 4*minute; at <= w.now(); at += 4 * minute {
				w.shards[0].AppendHistogram(named("m", "pod", fmt.Sprint(i)), at, nil, h)
			}
		}
		require.Less(t, w.largestRun(sumOf(false, "pod"), window), budget)
	})
}

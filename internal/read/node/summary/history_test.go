package summary

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
)

func TestSeriesThatBringALongHistoryAreLeftToBackfill(t *testing.T) {
	const budget = 32 << 20
	w, l := newWorld(t, 1, Config{Budget: budget}), sumOf(false, "pod")
	w.write(pod(0), w.now(), 1)
	id := w.add(l, plan.Window{Step: second, Span: 12 * hour})
	w.settle()
	for i := range 100 {
		for at := w.now() - 12*hour; at <= w.now(); at += 4 * minute {
			w.write(pod(1+i), at, float64(at%977))
		}
	}
	w.clock.Add(15 * second)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.tick(t.Context())
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(budget))

	w.pass(minute, 15*second, nil)
	w.served(id, l, w.last(11*hour, hour))
}

func TestASeriesThatBringsAShortHistoryCostsNoCoverage(t *testing.T) {
	w, l := newWorld(t, 1, Config{Budget: 32 << 20}), sumOf(false, "pod")
	w.write(pod(0), w.now(), 1)
	id := w.add(l, plan.Window{Step: second, Span: hour})
	w.settle()
	w.fill(pod(1), w.now()-hour, func(i int64) float64 { return float64(i) })
	w.clock.Add(15 * second)
	w.tick(t.Context())
	w.served(id, l, w.last(50*minute, minute))
}

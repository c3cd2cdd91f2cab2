package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
)

// startAll leaves only backfill to do.
func (w *world) startAll() {
	w.tick(w.Context())
	for len(w.warmer.starts) > 0 {
		require.True(w, w.warmOnce(w.Context()))
	}
}

func (w *world) nextTick() {
	w.clock.Add(second)
	w.tick(w.Context())
}

func TestWhatIsMissedMostIsBackfilledFirst(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.fleet(60, hour)
	w.settle()
	unasked, once, often := filtered(sumOf(false), nil, equal("pod", "1")), sumOf(false), sumOf(true)
	ids := []plan.ID{w.add(unasked, anHour()), w.add(once, anHour()), w.add(often, anHour())}
	w.startAll()
	require.False(t, w.read(ids[1], once, w.last(hour, step)).whole())
	for range 4 {
		require.False(t, w.read(ids[2], often, w.last(hour, step)).whole())
	}
	w.nextTick()
	w.warmer.rank(w.now())
	var order []plan.ID
	for j, ok := w.warmer.pop(); ok; j, ok = w.warmer.pop() {
		order = append(order, j.part.summary.id)
	}
	require.Equal(t, []plan.ID{ids[2], ids[1], ids[0]}, order)
}

func TestALongWindowThatIsMissedHoldsUpAShortOneOnlyForAFewRuns(t *testing.T) {
	w, l, other := newWorld(t, 1, Config{}), sumOf(false), sumOf(true)
	w.churn(8, 2*24*hour, 2*minute)
	w.settle()
	long, short := w.add(l, plan.Window{Step: second, Span: 2 * 24 * hour}), w.add(other, plan.Window{Step: minute, Span: hour})
	w.startAll()
	for range 4 {
		w.read(long, l, w.last(30*hour, 10*minute))
	}
	w.nextTick()
	for range 20 {
		require.True(t, w.warmOnce(t.Context()))
	}
	require.True(t, w.read(short, other, w.last(hour, minute)).whole())
	require.True(t, w.read(long, l, w.last(3*hour, 10*minute)).whole())
	require.False(t, w.read(long, l, w.last(30*hour, 10*minute)).whole())
}

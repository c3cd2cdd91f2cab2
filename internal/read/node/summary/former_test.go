package summary

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

func (w *world) reach(l level.Level) {
	m := *w.Map()
	m.Reached = l
	w.cluster.Store(&m)
	w.tick(w.Context())
}

// finalizeWith warms a summary at level 1, and then raises the level. Its successor has yet to start.
func (w *world) finalizeWith(l *leaf.Leaf) plan.ID {
	w.reach(level.Mended - 1)
	id := w.add(l, anHour())
	w.settle()
	w.reach(level.Mended)
	return id
}

func TestAFormerSummaryAnswersUntilItsSuccessorIsWhole(t *testing.T) {
	w, l := newWorld(t, 2, Config{}), sumOf(false, "pod")
	w.fleet(20, hour)
	id := w.finalizeWith(l)
	for range 2 * formerFor / step {
		w.clock.Add(step)
		w.write(pod(0), w.now(), 7)
		w.tick(t.Context())
		w.served(id, l, w.last(hour, step))
		w.served(id, l.At(level.Mended-1), w.last(hour, step))
	}
	require.Len(t, w.AllHoldings(), 1)
	require.True(t, w.AllHoldings()[0].Serving)
	require.Equal(t, Lacks{0: {}, 1: {}}, w.Lacks(nil))
	for w.warmOnce(t.Context()) {
		w.served(id, l, w.last(hour, step))
	}
	former := w.state.Load().former[id]
	w.settle()
	require.Empty(t, w.state.Load().former)
	require.Zero(t, former.bytes.Load())
	w.served(id, l, w.last(hour, step))
}

func TestAFormerSummaryWaitsForGatewaysButNotPastItsRemoval(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true, "pod")
	w.fleet(20, hour)
	id := w.finalizeWith(l)
	w.settle()
	w.served(id, l.At(level.Mended-1), w.last(hour, step))
	w.remove(id)
	w.settle()
	require.Zero(t, w.bytes.Load())
}

func TestAFormerSummaryGivesWayOnAFullNode(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true, "pod")
	w.fleet(20, hour)
	id := w.finalizeWith(l)
	w.cfg.Budget = w.bytes.Load() * 3 / 2
	w.settle()
	require.Empty(t, w.state.Load().former)
	require.Empty(t, w.evictions)
	w.served(id, l, w.last(hour, step))
}

func TestAFormerSummaryOwnsUpToTheDigitsThatItsRecordTakes(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(false, "pod")
	w.fill(named("m", "pod", "a", "i", "0"), w.now()-hour, func(int64) float64 { return math.MaxFloat32 })
	w.fill(named("m", "pod", "a", "i", "1"), w.now()-hour, func(int64) float64 { return math.Nextafter(1, 2) })
	w.fill(named("m", "pod", "b"), w.now()-hour, func(int64) float64 { return -math.MaxFloat32 })
	a := w.read(w.finalizeWith(l), sumOf(false), w.last(hour, step).Within(never, w.now()-10*minute)) // only stored steps
	require.True(t, a.whole())
	res, err := a.table.Finish()
	require.NoError(t, err)
	require.True(t, res.Unsure(nil))
}

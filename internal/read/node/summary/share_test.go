package summary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/sched"
)

func TestANewSummaryBeyondTheNodesShareIsMeasuredAndThenHeldBack(t *testing.T) {
	w, l := newWorld(t, 1, Config{Upkeep: time.Nanosecond}), sumOf(true)
	scrape := w.fleet(40, 10*minute)
	id := w.add(l, anHour())
	w.pass(5*minute, step, func() {
		scrape()
		require.NoError(t, w.compare(w.read(id, l, w.last(10*minute, step))))
	})
	require.Positive(t, w.AllHoldings()[0].Upkeep)
	require.Less(t, w.parts()[0].tended, w.now()-4*minute)
	require.False(t, w.read(id, l, w.last(10*minute, step)).whole())
}

func TestSummariesThatFitAreTendedWhileANewerOneIsHeldBack(t *testing.T) {
	for _, heldFor := range []int64{4 * minute, 2 * maxClockLeap} {
		w, l, costlyLeaf := newWorld(t, 1, Config{Upkeep: time.Hour}), sumOf(true), sumOf(false)
		scrape := w.fleet(4, 10*minute)
		older, costly, newer := w.add(l, anHour()), w.add(costlyLeaf, anHour()), w.add(sumOf(true, "pod"), anHour())
		w.pass(3*minute, step, scrape)
		s := w.state.Load().summaries[costly]
		s.upkeep.Store(int64(2 * time.Hour))
		s.accounted = w.now()
		w.pass(heldFor, step, func() {
			scrape()
			w.share.left.Store(-int64(time.Hour))
		})
		w.served(older, l, w.last(10*minute, step))
		w.served(newer, l, w.last(10*minute, step))
		require.False(t, w.read(costly, costlyLeaf, w.last(10*minute, step)).whole())
		require.Equal(t, int64(2*time.Hour), s.upkeep.Load(), "it must not seem cheap for having been held back")

		w.pass(5*minute, step, scrape)
		w.served(costly, costlyLeaf, w.last(30*minute, step))
		require.Less(t, s.upkeep.Load(), int64(time.Hour), "spare time corrects a wrong figure")
	}
}

func TestPinnedAndThenOlderSummariesGetTheShare(t *testing.T) {
	w := newWorld(t, 1, Config{Upkeep: 2 * time.Second})
	var ids []plan.ID
	for _, label := range []string{"draining", "older", "newer", "pinned"} {
		ids = append(ids, w.add(sumOf(true, label), anHour()))
	}
	w.change(func(_ *plan.Plan, d *plan.Delta) {
		d.Changes = []plan.Change{{Kind: plan.Drain, ID: ids[0]}, {Kind: plan.Pin, ID: ids[3]}}
	})
	st := w.reconcile()
	for _, s := range st.summaries {
		s.upkeep.Store(int64(time.Second))
	}
	w.share.allot(st)
	for i, fits := range []bool{false, true, false, true} {
		require.Equal(t, fits, st.summaries[ids[i]].fits, i)
	}
}

func TestUpkeepThatBreaksOffChangesNoAnswer(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(true)
	scrape := w.fleet(100, 2*minute)
	id := w.add(l, anHour())
	w.settle()
	worker := w.cfg.Cores.Begin(sched.Upkeep)
	for range 3 {
		w.clock.Add(step)
		scrape()
		w.reconcile()
		p := w.parts()[0]
		owed, err := p.sealWithin(pacedScratch(t.Context(), p.feed, worker), nil, false, 0)
		require.NoError(t, err)
		require.Positive(t, owed)
		worker.End()
		w.served(id, l, w.last(2*minute, step))
	}
	w.pass(3*minute, step, scrape)
	w.served(id, l, w.last(10*minute, step))
}

func TestTheBacklogOfASummaryThatFitsAgainTakesOnlySpareTime(t *testing.T) {
	w, l := newWorld(t, 1, Config{Upkeep: time.Hour}), sumOf(true)
	scrape := w.fleet(4, 10*minute)
	id := w.add(l, anHour())
	w.settle()
	s := w.state.Load().summaries[id]
	for _, figure := range []time.Duration{2 * time.Hour, time.Minute} {
		s.upkeep.Store(int64(figure))
		w.pass(3*minute, step, func() {
			scrape()
			w.share.left.Store(-int64(time.Hour))
		})
		require.False(t, w.read(id, l, w.last(10*minute, step)).whole())
	}
	w.pass(2*minute, step, scrape)
	w.served(id, l, w.last(10*minute, step))
}

func TestTheWaitForAStartDoesNotLowerTheFirstFigure(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.fleet(4, 10*minute)
	id := w.add(sumOf(true), anHour())
	w.tick(t.Context())
	w.clock.Add(2 * minute)
	w.settle()
	st := w.state.Load()
	st.clock.Add(lazyEvery)
	st.summaries[id].busy.Store(lazyEvery)
	st.accountUpkeep()
	require.Equal(t, minute, st.summaries[id].upkeep.Load())
}

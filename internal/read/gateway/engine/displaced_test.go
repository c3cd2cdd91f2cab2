package engine_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/sched"
)

// askAfterALongSwap returns the error of a panel in a flood, three minutes after swap has taken its summary.
func askAfterALongSwap(t *testing.T, swap func(*world)) error {
	w, _ := hotWorld(t)
	var backlog [sched.Queries]atomic.Bool
	e := pressed(w, &backlog)
	panel := lastHour(`sum by (code) (g{pod="p.1"})`, noon)
	ask := func(path string) {
		res, err := e.Query(t.Context(), panel)
		require.NoError(t, err)
		require.Equal(t, path, res.Trace.Path)
	}
	ask(engine.PathSummary)
	swap(w)
	ask(engine.PathExact)
	w.now.Add(3 * minute)
	for class := range backlog {
		backlog[class].Store(true)
	}
	untilRefused(t, e, false)
	untilRefused(t, e, true)
	panel.Rule = true // of the class that is refused last
	_, err := e.Query(t.Context(), panel)
	return err
}

func TestADisplacedQueryIsSparedUntilItsNextSummaryIsWarm(t *testing.T) {
	require.NoError(t, askAfterALongSwap(t, func(w *world) {
		old := w.Plan().All()[0]
		w.publish(nil, func(_ *plan.Plan, d *plan.Delta) { d.Changes = []plan.Change{{Kind: plan.Drain, ID: old.ID}} })
		w.publish(nil, func(p *plan.Plan, d *plan.Delta) { // No node gets it.
			d.Changes = []plan.Change{{Kind: plan.Delete, ID: old.ID}}
			window := old.Window
			window.Span += 10 * minute
			d.Add(p, old.Leaf, window, "")
		})
	}))
}

func TestAQueryWhoseSummaryIsGoneIsSparedWhileItKeepsComing(t *testing.T) {
	require.NoError(t, askAfterALongSwap(t, func(w *world) { w.plan.Store(plan.Empty()) }))

	w, _ := hotWorld(t)
	var backlog [sched.Queries]atomic.Bool
	e := pressed(w, &backlog)
	panel := lastHour(`sum by (code) (g{pod="p.1"})`, noon)
	askAfter := func(pause int64) error {
		w.now.Add(pause)
		_, err := e.Query(t.Context(), panel)
		return err
	}
	require.NoError(t, askAfter(0))
	panel.Crowded = true
	require.ErrorIs(t, askAfter(0), sched.ErrCrowded)
	w.plan.Store(plan.Empty())
	for range 12 {
		require.NoError(t, askAfter(5*minute))
	}
	require.ErrorIs(t, askAfter(11*minute), sched.ErrCrowded, "a summary would have gone unused")
	require.ErrorIs(t, askAfter(second), sched.ErrCrowded)
}

func TestTheLastDescriptorsAreForQueriesThatHaveLostTheirSummary(t *testing.T) {
	w, _ := hotWorld(t)
	e := pressed(w, new([sched.Queries]atomic.Bool))
	panel := lastHour(`sum by (code) (g{pod="p.1"})`, noon)
	ask := func() error {
		_, err := e.Query(t.Context(), panel)
		return err
	}
	require.NoError(t, ask())
	panel.Crowded, panel.LastFiles, panel.Rule = true, 1, true
	require.ErrorIs(t, ask(), sched.ErrCrowded)
	w.plan.Store(plan.Empty())
	for range 3 {
		require.NoError(t, ask())
	}
}

func TestARangeThatHadNoSummaryHasLostNone(t *testing.T) {
	w, _ := hotWorld(t)
	e := pressed(w, new([sched.Queries]atomic.Bool))
	panel := lastHour(`sum by (code) (g{pod="p.1"})`, noon)
	ask := func(req engine.Request) error {
		req.Crowded = true
		_, err := e.Query(t.Context(), req)
		return err
	}
	_, err := e.Query(t.Context(), panel)
	require.NoError(t, err)
	zoomed := panel
	zoomed.Start -= 600 * minute
	require.ErrorIs(t, ask(zoomed), sched.ErrCrowded)

	w.publish(nil, func(p *plan.Plan, d *plan.Delta) { // No node gets it.
		window := p.All()[0].Window
		window.Span += 600 * minute
		d.Add(p, p.All()[0].Leaf, window, "")
	})
	require.ErrorIs(t, ask(zoomed), sched.ErrCrowded, "its first summary is warming")

	w.plan.Store(plan.Empty())
	require.ErrorIs(t, ask(zoomed), sched.ErrCrowded)
	require.NoError(t, ask(panel))
}

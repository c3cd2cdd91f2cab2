package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (w *world) backtest(length int64) []Trial {
	past := w.past()
	tested, err := past.Backtest(w.t.Context(), w.groups, "", now-length, now)
	require.NoError(w.t, err)
	require.Zero(w.t, past.listed.Load())
	return tested.Rules
}

func TestABacktestLeavesOutTheWindowsThatRetentionHasCut(t *testing.T) {
	w := newWorld(t, groupOf(`{alert: Few, expr: "count_over_time(x[1h]) < 120"}`))
	w.send("x", now-6*hour, now, steady(1))
	w.floor = now - 3*hour
	trial := w.backtest(3 * hour)[0]
	require.Zero(t, trial.Fired)
	require.Greater(t, trial.Evaluations, 110)
	require.Contains(t, trial.LeftOut[0].Why, "retention")
}

func TestABacktestCountsAForFromBeforeItsRange(t *testing.T) {
	w := newWorld(t, groupOf(`{alert: Long, expr: x, for: 2h}`))
	w.send("x", now-4*hour, now, steady(1))
	trial := w.backtest(30 * minute)[0]
	require.Equal(t, 1, trial.Fired)
	require.Contains(t, trial.Warning, "may have fired earlier")
}

func TestABacktestCountsAllFiringsAndListsThoseThatFit(t *testing.T) {
	w := newWorld(t, groupOf(strings.Repeat(`{alert: Noisy, expr: "x % 120 < 60"},`, 10)))
	w.memory = 8 << 20
	for i := range 10 {
		w.send(fmt.Sprintf(`x{i="%d"}`, i), now-5*hour, now, onePerSecond)
	}
	listed := 0
	for _, trial := range w.backtest(4 * hour) {
		require.InDelta(t, 1200, trial.Fired, 10)
		require.NotEmpty(t, trial.Firings)
		listed += len(trial.Firings)
	}
	require.Less(t, listed, 2000)
}

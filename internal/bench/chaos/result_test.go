package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
)

func TestAMissedRecoveryTargetFailsTheRun(t *testing.T) {
	r := &Result{Episodes: []*Episode{{Fault: "crash-loop", LongestWrite: time.Second}}}
	require.NoError(t, r.Verdict())
	r.Episodes[0].LongestWrite = time.Minute
	require.ErrorContains(t, r.Verdict(), "writes")
}

func TestOnlyAPanelThatLosesItsSummaryCountsAgainstAFault(t *testing.T) {
	for lost, want := range map[string][]string{"new": nil, "old": {"summary"}} {
		rec := &record{}
		for _, second := range []float64{0, 2, 12} {
			rec.Panels = append(rec.Panels, outcome{Due: at(second), Answered: at(second), Expr: "old", Path: "summary"})
		}
		rec.Panels = append(rec.Panels, outcome{Due: at(13), Answered: at(13), Expr: lost, Path: "exact"})
		for _, calm := range []float64{1, -1} { // after the first summary answer, and before it
			r, e := &Result{Calm: &Episode{Began: at(calm), Whole: at(9)}}, &Episode{Fault: "kill-node", Began: at(10), Ended: at(20), Whole: at(20)}
			r.Calm.measure(rec, 0)
			e.measure(rec, 0)
			require.Equal(t, want, r.missed(e), "the calm began at %v", calm)
		}
	}
}

func TestAnExpressionOnAGridThatNoSummaryHasAnsweredIsANewPanel(t *testing.T) {
	for lost, want := range map[grid][]string{
		{15, 3600}: {"summary"}, {15, 3615}: {"summary"}, {15, 900}: {"summary"}, {30, 3600}: {"summary"}, {5, 3600}: nil, {15, 7200}: nil,
	} {
		rec := &record{}
		for _, second := range []float64{0, 2, 12} {
			rec.Panels = append(rec.Panels, outcome{Due: at(second), Answered: at(second), Path: "summary", Grid: grid{15, 3600}})
		}
		rec.Panels = append(rec.Panels, outcome{Due: at(13), Answered: at(13), Path: "exact", Grid: lost})
		r, e := &Result{Calm: &Episode{Began: at(1), Whole: at(9)}}, &Episode{Fault: "kill-node", Began: at(10), Ended: at(20), Whole: at(20)}
		r.Calm.measure(rec, 0)
		e.measure(rec, 0)
		require.Equal(t, want, r.missed(e), lost)
	}
}

func TestAPanelThatWasClosedUntilItsSummaryWentIsNew(t *testing.T) {
	for closed, want := range map[float64][]string{590: {"summary"}, 610: nil} {
		rec := &record{Panels: []outcome{
			{Due: at(0), Answered: at(0), Path: "summary"}, {Due: at(closed + 1), Answered: at(closed + 1), Path: "exact"},
		}}
		r, e := &Result{Calm: &Episode{Began: at(0), Whole: at(9)}}, &Episode{Fault: "kill-node", Began: at(closed), Ended: at(closed + 9), Whole: at(closed + 9)}
		r.Calm.measure(rec, 0)
		e.measure(rec, 0)
		require.Equal(t, want, r.missed(e), closed)
	}
}

func TestAPanelThatHasBeenAskedSinceItLostItsSummaryIsNotNew(t *testing.T) {
	for every, want := range map[float64][]string{300: {"summary"}, 700: nil} {
		rec := &record{Panels: []outcome{{Due: at(0), Answered: at(0), Path: "summary"}}}
		for second := every; second <= 2100; second += every {
			rec.Panels = append(rec.Panels, outcome{Due: at(second), Answered: at(second), Path: "exact"})
		}
		r, e := &Result{Calm: &Episode{Began: at(0), Whole: at(9)}}, &Episode{Fault: "kill-node", Began: at(2099), Ended: at(2109), Whole: at(2109)}
		r.Calm.measure(rec, 0)
		e.measure(rec, 0)
		require.Equal(t, want, r.missed(e), every)
	}
}

// A slow start before the calm excuses nothing.
func TestEveryPanelCountsTowardsTheP99OfAFault(t *testing.T) {
	panel := func(expr, path string, second, wait float64) outcome {
		return outcome{Due: at(second), Answered: at(second + wait), Expr: expr, Path: path}
	}
	for waits, want := range map[[2]float64][]string{{0.02, 0.02}: nil, {0.04, 0.02}: {"p99"}, {0.02, 0.04}: {"p99"}} {
		rec := &record{Panels: []outcome{
			panel("old", "exact", 0, 0.5), panel("old", "summary", 1, 0.01), panel("old", "summary", 3, 0.01),
			panel("old", "summary", 12, waits[0]), panel("new", "exact", 13, waits[1]),
		}}
		r, e := &Result{Calm: &Episode{Began: at(2), Whole: at(9)}}, &Episode{Fault: "kill-node", Began: at(10), Ended: at(20), Whole: at(20)}
		r.Calm.measure(rec, 0)
		e.measure(rec, 0)
		require.Equal(t, want, r.missed(e), waits)
	}
}

func TestAVictimMustHoldSomeOfTheLedger(t *testing.T) {
	st := status{Layout: placement.Layout{Shards: 64, Spread: 1}, Shards: make([]shard, 64)}
	for i := range st.Shards {
		st.Shards[i].InSync = []string{"bystander"}
	}
	for m := range metrics {
		st.Shards[st.Layout.HomeOf(ledgerLabels(m, 0, 0)[1])].InSync = []string{"holder"}
	}
	require.True(t, st.holdsLedger("holder"))
	require.False(t, st.holdsLedger("bystander"))
}

package summary

import (
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
)

// arrears is what one upkeep folds beyond the steps that the passing of time brings, as when series are imported. It all lies
// in open panes until the upkeep ends, so it may take as much memory as a run of backfill.
type arrears struct {
	values int64 // one for each series and step
	steps  int64 // from the oldest of them on
}

// admit counts the steps that some series are about to be folded on. None has a sample after newest. With errRunTooLarge the
// part starts again, and backfill then computes its steps within the budget.
func (sl *sealer) admit(series int, g leaf.Grid, newest int64) error {
	const evaluated, leastValue = lane.Count * 8, 16
	if g.N <= paneSteps {
		return nil
	}
	s, h := sl.summary, &sl.arrears
	usual := paneSteps + (s.edge()-sl.tended)/s.window.Step
	surplus := int64(g.Within(never, min(newest, forever)+s.leaf.Reach).N) - usual
	h.values += int64(series) * max(surplus, 0)
	h.steps = max(h.steps, (sl.sealed-g.Start)/s.window.Step-usual)

	stepBytes := sl.stepBytesLocked()
	valueBytes := max(stepBytes/int64(max(sl.series, 1)), leastValue)
	if min(h.values*valueBytes, h.steps*stepBytes)+(int64(g.N)-usual)*evaluated > s.runBytes {
		return errRunTooLarge
	}
	return nil
}

package planner_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/planner"
)

func TestATenantWithFewSummariesWinsRoomFromOneWithMany(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget = 20 * summaryBytes * 5 / 4
		askFor := func(name string, panels int) (served int) {
			for i := range panels {
				if w.ask(sumOf(fmt.Sprint("__tenant__/", name, "/m", i)), panel()) {
					served++
				}
			}
			return served
		}
		w.pass(2*time.Minute, func(int) { askFor("busy", 40) })
		require.True(w, w.plan.Policy.BudgetFull)
		both := func(second int) {
			askFor("busy", 40)
			every(30, func() { askFor("calm", 5) })(second)
		}
		w.pass(3*time.Minute, both)
		require.Equal(w, 5, askFor("calm", 5))
		w.pass(3*planner.MinLife, both)
		require.Equal(w, 5, askFor("calm", 5))
		require.GreaterOrEqual(w, askFor("busy", 40), 12)
		require.LessOrEqual(w, slices.Max(slices.Collect(maps.Values(w.added))), 2)
	})
}

package planner_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/planner"
)

func TestANewLeaderListsAllChanges(t *testing.T) {
	run(t, 1, func(w *world) {
		const shapes = 20
		w.pass(3*time.Second, func(int) { w.askAll("m", shapes) })
		added := w.plan.Version
		w.pass(planner.MinLife+2*time.Minute, nil)
		require.Empty(w, w.plan.All())
		known := func() int {
			var changes planner.Changes
			require.NoError(w, json.Unmarshal(w.command(planner.Command{Op: planner.OpChanges, Version: added}), &changes))
			return len(changes.Changes)
		}
		require.Equal(w, shapes, known())
		w.newLeader()
		require.Equal(w, shapes, known())
	})
}

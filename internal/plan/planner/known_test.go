package planner_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan/planner"
)

func TestKnownMissesAreLostWithBothTheirGatewayAndTheLeader(t *testing.T) {
	run(t, 2, func(w *world) {
		w.pass(time.Minute, every(30, func() { w.ask(sumOf("m"), panel()) })) // one on each
		w.gateways = w.gateways[:1]
		w.newLeader()
		w.ask(sumOf("m"), panel())
		w.pass(time.Minute, nil)
		var broken error
		if !w.ask(sumOf("m"), panel()) {
			broken = errors.New("there is no summary a minute after the third miss")
		}
		knownbug.Open(w, "k23-misses-lost", broken)
	})
}

func TestKnownANewLeaderListsFewerChanges(t *testing.T) {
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
		var broken error
		if n := known(); n < shapes {
			broken = fmt.Errorf("it lists %d of %d", n, shapes)
		}
		knownbug.Open(w, "c15-plan-changes", broken)
	})
}

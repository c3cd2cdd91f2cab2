package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/leaf"
)

// A panel with a long step stands still for minutes and then jumps. Its leaves under `offset` or `@` must not be taken
// for verbatim queries, and miss again, after each jump.
func TestLeavesThatJumpWithTheirPanelStopMissing(t *testing.T) {
	const minute, hour = int64(60_000), int64(3600_000)
	for name, gridOf := range map[string]func(root leaf.Grid) leaf.Grid{
		"@ end()":             func(r leaf.Grid) leaf.Grid { return r.Slice(r.N-1, r.N) },
		"@ start()":           func(r leaf.Grid) leaf.Grid { return r.Slice(0, 1) },
		"[1h:1m] @ end()":     func(r leaf.Grid) leaf.Grid { return leaf.Between(r.End()-59*minute, r.End(), minute) },
		"[1h:1m] @ start()":   func(r leaf.Grid) leaf.Grid { return leaf.Between(r.Start-59*minute, r.Start, minute) },
		"offset 1d":           func(r leaf.Grid) leaf.Grid { r.Start -= 24 * hour; return r },
		"offset 1d7m @ end()": func(r leaf.Grid) leaf.Grid { r.Start -= 24*hour + 7*minute; return r.Slice(r.N-1, r.N) },
	} {
		for _, step := range []int64{minute, 2 * minute, 10 * minute, hour} {
			t.Run(fmt.Sprint(name, " every ", step/minute), func(t *testing.T) {
				run(t, 1, func(w *world) {
					misses := 0
					refresh := every(60, func() {
						end := time.Now().UnixMilli() / step * step
						root := leaf.Between(end-720*step, end, step)
						if !w.askWithin(root, sumOf("m"), gridOf(root)) {
							misses++
						}
					})
					w.pass(90*time.Minute, refresh)
					before, versions := misses, len(w.versions)
					w.pass(2*time.Hour, refresh)
					require.Zero(t, misses-before, "misses")
					require.Len(t, w.versions, versions, "the plan still changes")
					require.Len(t, w.plan.All(), 1)
				})
			})
		}
	}
}

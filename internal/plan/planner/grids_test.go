package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

func TestWholeSecondsCountTogetherAtAnyMultipleOf50Milliseconds(t *testing.T) {
	for _, step := range []int64{450, 900, 1050, 1300, 2150} {
		run(t, 1, func(w *world) {
			misses := 0
			w.pass(5*time.Minute, every(10, func() {
				end := time.Now().Unix() * 1000
				if !w.ask(sumOf("m"), leaf.Between(end-300_000, end, step)) {
					misses++
				}
			}))
			require.LessOrEqual(w, misses, 4, "step %d", step)
		})
	}
}

func TestALeafThatWasTooCostlyIsNotTriedOnAFinerGrid(t *testing.T) {
	run(t, 1, func(w *world) {
		w.upkeep = 2 * time.Hour
		for _, step := range []int64{6000, 3000, 2000, 1000} {
			w.pass(3*time.Minute, every(10, func() {
				end := time.Now().UnixMilli() / step * step
				w.ask(sumOf("m"), leaf.Between(end-300_000, end, step))
			}))
			require.Equal(w, 1, w.added[sumOf("m").String()], "step %d", step)
		}
		require.True(w, w.report().Budget.Full)
	})
}

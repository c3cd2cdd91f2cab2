package planner_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/suite"
)

// Each panel is costly, so it gets its summary before anybody knows how often it comes.
func TestASecondStormIsServedThoughTheFirstHasFilledTheBudget(t *testing.T) {
	suite.Large(t)
	run(t, 2, func(w *world) {
		const shapes, rate = 5000, 3000
		w.budget = (shapes + 3) * summaryBytes * 5 / 4
		rng := rand.New(rand.NewPCG(1, 2))
		for _, storm := range []string{"first", "second"} {
			served := 0
			w.pass(time.Minute, func(int) {
				served = 0
				for range rate {
					if w.observe(demand.Observation{Leaf: sumOf(fmt.Sprint(storm, rng.IntN(shapes))), Grid: panel(), Request: panel(), Samples: 1e6}) {
						served++
					}
				}
			})
			require.GreaterOrEqual(w, served, rate*95/100, storm)
		}
	})
}

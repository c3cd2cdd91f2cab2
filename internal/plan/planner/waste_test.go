package planner_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
)

// lastHour ends some milliseconds before the present second.
func lastHour(early int64) leaf.Grid {
	end := time.Now().Unix()*1000 - early
	return leaf.Between(end-3600_000, end, 60_000)
}

func TestARangeThatSlidesByMillisecondsEarnsNoSummary(t *testing.T) {
	run(t, 2, func(w *world) {
		r, verbatim := rand.New(rand.NewPCG(1, 1)), lastHour(7)
		others := func() []bool {
			return []bool{w.ask(sumOf("polled"), lastHour(0)), w.ask(sumOf("steady"), lastHour(123)), w.ask(sumOf("verbatim"), verbatim)}
		}
		w.pass(4*time.Minute, func(second int) {
			w.ask(sumOf("polled"), lastHour(1+r.Int64N(999)))
			w.ask(sumOf("polled"), lastHour(1+r.Int64N(999)))
			every(7, func() { others() })(second)
		})
		require.Equal(w, []bool{true, true, true}, others())
		require.Equal(w, 1, w.added[sumOf("polled").String()])
	})
}

func TestTextsWhoseSharedSummaryDoesNotFitGetTheirOwn(t *testing.T) {
	run(t, 1, func(w *world) {
		const panels = 1200
		w.budget, w.bytes = 30<<20, map[string]int64{"huge": 2000}
		served := 0
		w.pass(61*time.Second, every(10, func() {
			served = 0
			for i := range panels {
				if w.ask(sumOf("huge", "pod", fmt.Sprint(i)), panel()) {
					served++
				}
			}
		}))
		require.Equal(w, panels, served)
		w.pass(20*time.Second, nil)
		require.False(w, w.plan.Policy.BudgetFull)
	})
}

// The metric may be on any of eight nodes, but one has all its series. That has time for ten of the twenty summaries.
func TestEachNodeHasItsOwnBudgetForUpkeep(t *testing.T) {
	run(t, 1, func(w *world) {
		m := w.fleet.Map
		for i := range 7 {
			node := cluster.ID(fmt.Sprint("o", i))
			m.Shards, w.fleet.Applied[node] = append(m.Shards, cluster.Shard{Warm: []cluster.ID{node}}), 0
		}
		m.Layout.Shards, m.Layout.Spread = 8, 8
		w.upkeep = time.Hour * 4 / 5 / 10
		served := 0
		w.pass(20*time.Minute, every(10, func() {
			served = 0
			for i := range 20 {
				l := *sumOf("m")
				l.Series = fmt.Sprint("rate(_[1m]) * ", i)
				if w.ask(leaf.New(l), panel()) {
					served++
				}
			}
		}))
		require.Equal(w, 10, served)
		budget := w.report().Budget
		require.True(w, budget.Full)
		require.Equal(w, m.Shards[m.ShardsFor(sumOf("m").Matchers)[0]].Warm[0], budget.FullestNode)
		for expr, times := range w.added {
			require.Equal(w, 1, times, expr)
		}
	})
}

package planner_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

func TestThreeMissesOverThreeGatewaysEarnASummary(t *testing.T) {
	run(t, 3, func(w *world) {
		w.pass(280*time.Second, every(140, func() { w.ask(sumOf("m"), panel()) }))
		require.Empty(w, w.plan.All(), "two misses are not enough")
		w.ask(sumOf("m"), panel())
		w.pass(4*time.Second, nil)
		require.True(w, w.ask(sumOf("m"), panel()))
	})
}

func TestACostlyPanelEarnsASummaryAtItsFirstMiss(t *testing.T) {
	run(t, 1, func(w *world) {
		past := panel()
		past.Start -= 3600_000
		for _, o := range []demand.Observation{
			{Leaf: sumOf("cheap"), Grid: panel(), Samples: 1e4, Dashboard: "fleet"},
			{Leaf: sumOf("ad_hoc"), Grid: panel(), Samples: 1e7},
			{Leaf: sumOf("past"), Grid: past, Samples: 1e7, Dashboard: "fleet"},
			{Leaf: sumOf("costly"), Grid: panel(), Samples: 1e7, Dashboard: "fleet"},
		} {
			w.gateways[0].Record(o)
		}
		w.pass(4*time.Second, nil)
		require.Len(w, w.plan.All(), 1)
		require.True(w, w.ask(sumOf("costly"), panel()))
	})
}

func TestRareMissesEarnNothing(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(time.Hour, every(400, func() { w.ask(sumOf("m"), panel()) }))
		require.Zero(w, w.plan.Version)
	})
}

// Each client is served within 60 s and from then on, as its range slides or recedes.
func TestEveryKindOfRepeatStaysServed(t *testing.T) {
	now := func() int64 { return time.Now().UnixMilli() }
	const hour, day = 3600_000, 24 * 3600_000
	for name, grid := range map[string]func(began int64) leaf.Grid{
		"aligned":            func(int64) leaf.Grid { return panel() },
		"whole seconds":      func(int64) leaf.Grid { return leaf.Between(now()-hour, now(), 15_000) },
		"instant at now":     func(int64) leaf.Grid { return leaf.Instant(now() - 7) },
		"instant, offset":    func(int64) leaf.Grid { return leaf.Instant(now() - day - 7) },
		"aligned, offset":    func(int64) leaf.Grid { g := panel(); g.Start -= day; return g },
		"into the future":    func(t int64) leaf.Grid { return leaf.Between(t-hour, t+5*hour, 60_000) },
		"verbatim, recent":   func(t int64) leaf.Grid { return leaf.Between(t-hour-123, t-123, 14_000) },
		"verbatim, old":      func(t int64) leaf.Grid { return leaf.Between(t-day, t-day+hour, 20_000) },
		"verbatim, instant":  func(t int64) leaf.Grid { return leaf.Instant(t - 123) },
		"verbatim, the year": func(int64) leaf.Grid { return leaf.Instant(0) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(w *world) {
				began := now()
				w.pass(40*time.Minute, every(7, func() {
					hit := w.ask(sumOf("m"), grid(began))
					require.True(w, hit || now()-began < 60_000, "a miss after %d s", (now()-began)/1000)
				}))
				require.LessOrEqual(w, len(w.plan.All()), 2)
			})
		})
	}
}

func TestUnusedSummaryDrainsThenGoes(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(10*time.Second, func(int) { w.ask(sumOf("m"), panel()) })
		w.pass(planner.MinLife-time.Second, nil)
		require.Equal(w, plan.Active, w.plan.Get(1).State)
		w.pass(15*time.Second, nil)
		require.Equal(w, plan.Draining, w.plan.Get(1).State)

		w.fleet.Applied["behind"] = 1
		w.pass(5*time.Minute, nil)
		require.NotNil(w, w.plan.Get(1), "a live member has not applied the draining version")
		delete(w.fleet.Applied, "behind")
		w.pass(15*time.Second, nil)
		require.Empty(w, w.plan.All())
	})
}

func TestDemandRevivesADrainingSummary(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(10*time.Second, func(int) { w.ask(sumOf("m"), panel()) })
		w.pass(planner.MinLife+30*time.Second, nil)
		require.Equal(w, plan.Draining, w.plan.Get(1).State)
		require.True(w, w.ask(sumOf("m"), panel()))
		w.pass(2*time.Minute, nil)
		require.Equal(w, plan.Active, w.plan.Get(1).State)
	})
}

func TestMakeBeforeBreak(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(20*time.Second, func(int) { w.ask(sumOf("m"), panel()) })
		w.warmUp, w.born[1] = 3*time.Minute, time.Time{}
		both := func(int) {
			g := panel()
			require.True(w, w.ask(sumOf("m"), g))
			w.ask(sumOf("m"), leaf.Between(g.Start-3600_000, g.End(), g.Step))
		}
		w.pass(170*time.Second, both)
		require.Len(w, w.plan.All(), 2)
		require.Equal(w, plan.Active, w.plan.Get(1).State, "its successor is not warm yet")
		w.pass(2*time.Minute, both)
		require.Nil(w, w.plan.Get(1))
	})
}

func TestALeaderWithoutNotesWatchesBeforeItRemoves(t *testing.T) {
	run(t, 2, func(w *world) {
		w.pass(10*time.Second, func(int) { w.ask(sumOf("m"), panel()) })
		w.pass(planner.MinLife-time.Minute, nil)
		w.notes = w.notes[:len(w.notes)-1]
		w.newLeader()
		w.pass(planner.MinLife-time.Minute, nil)
		require.Equal(w, plan.Active, w.plan.Get(1).State)
	})
}

func TestNoElectionOrGatewayRestartResetsAnAge(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes, w.foreseen = summaryBytes*5/4, map[string]int64{"busy": summaryBytes, "poor": summaryBytes}, true
		w.pass(time.Minute, every(10, func() { w.ask(sumOf("poor"), panel()) }))
		for minute := 1; minute <= 11; minute++ {
			w.gateways[0] = demand.New(demand.Config{Plan: func() *plan.Plan { return w.plan }})
			w.newLeader()
			w.pass(time.Minute, func(second int) {
				every(5, func() { w.ask(sumOf("busy"), panel()) })(second)
				every(20, func() { w.ask(sumOf("poor"), panel()) })(second)
			})
			if minute != 9 {
				require.Equal(w, minute > 9, w.ask(sumOf("busy"), panel()), "minute %d of the other's minimum life", minute+1)
			}
		}
	})
}

// The flood's summaries cost thirty times their estimate, and together four times the budget.
func TestADashboardIsServedSoonAfterAFlood(t *testing.T) {
	run(t, 2, func(w *world) {
		const shapes = 7000
		w.budget = shapes * summaryBytes / 4
		peak := 0
		flood := func(second int) {
			w.ask(sumOf("established"), panel())
			for i := second % 20; i < shapes; i += 20 {
				w.ask(sumOf(fmt.Sprint("flood", i)), panel())
			}
			rep := w.plan.All()
			if second > 100 {
				peak = max(peak, len(rep))
			}
		}
		w.pass(3*time.Minute, flood)
		require.LessOrEqual(w, int64(peak*summaryBytes), w.budget, "the nodes stay overdrawn")
		served := 0
		w.pass(time.Minute, func(second int) {
			require.True(w, w.ask(sumOf("established"), panel()))
			if second%10 == 0 {
				served = 0
				for i := range 200 {
					if w.ask(sumOf(fmt.Sprint("new", i)), panel()) {
						served++
					}
				}
			}
		})
		require.Equal(w, 200, served)
		for expr, times := range w.added {
			require.Equal(w, 1, times, expr)
		}
	})
}

func TestUnusedSummariesGoWhenANodeHasNoRoomForOneInUse(t *testing.T) {
	run(t, 1, func(w *world) {
		ask := func(metrics ...string) func(int) {
			return every(5, func() {
				for _, m := range metrics {
					w.ask(sumOf(m), panel())
				}
			})
		}
		w.budget = summaryBytes * 5 / 2 * 5 / 4
		w.pass(time.Minute, ask("unused", "busy"))
		w.pass(time.Minute, ask("busy"))
		require.Len(w, w.plan.All(), 2)
		w.noRoomFor = "new"
		w.pass(time.Minute, ask("busy", "new"))
		require.False(w, w.ask(sumOf("unused"), panel()))
		require.Len(w, w.plan.All(), 2)
	})
}

func TestASummaryFarOverItsEstimateHasNoMinimumLife(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes = 100*summaryBytes, map[string]int64{"large": 85 * summaryBytes}
		w.pass(time.Minute, every(10, func() { w.ask(sumOf("large"), panel()) }))
		w.pass(5*time.Minute, every(5, func() {
			w.ask(sumOf("large"), panel())
			for i := range 20 {
				w.ask(sumOf(fmt.Sprint("small", i)), panel())
			}
		}))
		require.Len(w, w.plan.All(), 20)
		require.False(w, w.ask(sumOf("large"), panel()))
		require.Equal(w, 1, w.added[`sum(rate(large[1m]))`])
	})
}

func TestANewLeaderRemovesWhatIsUnusedAndKeepsTheRest(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(10*time.Second, func(int) { w.ask(sumOf("unused"), panel()) })
		w.pass(planner.MinLife-time.Minute, every(5, func() { w.ask(sumOf("busy"), panel()) }))
		w.newLeader()
		keepAsking := every(5, func() { require.True(w, w.ask(sumOf("busy"), panel())) })
		w.pass(3*time.Minute, keepAsking)
		require.False(w, w.plan.Has(1))
		version := w.plan.Version
		w.pass(2*planner.MinLife, keepAsking)
		require.Equal(w, version, w.plan.Version)
	})
}

func TestLeadersThatKeepChangingRemoveOnlyWhatIsUnused(t *testing.T) {
	run(t, 3, func(w *world) {
		w.pass(10*time.Second, func(int) { w.ask(sumOf("unused"), panel()) })
		w.pass(10*time.Second, func(int) { w.ask(sumOf("rare"), panel()) })
		for term := 1; term <= 12; term++ {
			w.newLeader()
			w.pass(3*time.Minute, nil)
			require.Equal(w, term <= 3, w.plan.Has(1), "after term %d", term)
			require.Equal(w, plan.Active, w.plan.Get(2).State, "after term %d", term)
			if term%3 == 0 { // every nine minutes, at one gateway of the three
				require.True(w, w.ask(sumOf("rare"), panel()))
			}
		}
		require.Len(w, w.added, 2)
		require.Equal(w, 1, w.added[`sum(rate(rare[1m]))`])
	})
}

func TestLiftsOnlyWhereItPays(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(time.Minute, every(5, func() {
			for i := range 200 {
				w.ask(sumOf("m", "cluster", "a", "service", fmt.Sprint(i)), panel())
				w.ask(sumOf("huge", "pod", fmt.Sprint(i%10)), panel())
			}
		}))
		require.Equal(w, 1, w.added[`sum by (service) (rate(m{cluster="a"}[1m]))`])
		require.Equal(w, 1, w.added[`sum(rate(huge{pod="3"}[1m]))`])
		require.Len(w, w.plan.All(), 11)
	})
}

func TestALiftedSummaryGivesWayToItsLastDashboard(t *testing.T) {
	run(t, 2, func(w *world) {
		w.pass(25*time.Minute, every(10, func() {
			for i := range 400 {
				w.ask(sumOf("m", "service", fmt.Sprint(i/2)), panel())
			}
		}))
		require.Len(w, w.plan.All(), 1)
		require.Equal(w, plan.Active, w.plan.All()[0].State)
		w.pass(35*time.Minute, every(60, func() {
			require.True(w, w.ask(sumOf("m", "service", "7"), panel()), "it missed during the change")
		}))
		require.Len(w, w.plan.All(), 1)
		require.Equal(w, `sum(rate(m{service="7"}[1m]))`, w.plan.All()[0].Leaf.String())
	})
}

func TestMissStorm(t *testing.T) {
	for _, repeats := range []bool{true, false} {
		t.Run(fmt.Sprint("repeats=", repeats), func(t *testing.T) {
			run(t, 2, func(w *world) {
				rng, served := rand.New(rand.NewPCG(1, 2)), 0
				w.pass(45*time.Second, func(second int) {
					served = 0
					for i := range 10_000 {
						metric := fmt.Sprint("m", i%10)
						if !repeats {
							metric = fmt.Sprint("m", second, "_", i)
						}
						if w.ask(sumOf(metric, "service", fmt.Sprint(rng.IntN(500))), panel()) {
							served++
						}
					}
					if second%14 == 1 {
						w.turn = 0
						w.ask(sumOf("quiet"), panel())
					}
				})
				require.True(w, w.ask(sumOf("quiet"), panel()), "the storm hid a quiet shape")
				require.Less(w, w.maxInbound, demand.MaxDigestBytes)
				for i := 1; i < len(w.versions); i++ {
					require.GreaterOrEqual(w, w.versions[i].Sub(w.versions[i-1]), planner.Interval)
				}
				if repeats {
					require.Equal(w, 10_000, served)
					require.Len(w, w.plan.All(), 11)
				} else {
					require.Len(w, w.plan.All(), 1)
				}
			})
		})
	}
}

// Two fleets take turns at a budget that holds one of them, for twelve minimum lives.
func TestNoThrashWithAFullBudget(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Minute, 7 * time.Minute, 12 * time.Minute, 30 * time.Minute} {
		t.Run(period.String(), func(t *testing.T) {
			run(t, 1, func(w *world) {
				w.budget = 20 * summaryBytes * 5 / 4
				wasFull := false
				for turn := range int(12 * planner.MinLife / period) {
					w.pass(period, every(10, func() {
						for i := range 20 {
							w.ask(sumOf(fmt.Sprint("fleet", turn%2, "_", i)), panel())
						}
						wasFull = wasFull || w.plan.Policy.BudgetFull
					}))
				}
				require.True(w, wasFull)
				most := 0
				for _, n := range w.added {
					most = max(most, n)
				}
				if period < planner.MinLife {
					require.Equal(w, 1, most, "a summary was removed and added again")
				} else {
					require.LessOrEqual(w, most, 2)
				}
			})
		})
	}
}

func TestTheMostUsefulWinAFullBudget(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes, w.foreseen = summaryBytes*5/4, map[string]int64{"idle": summaryBytes, "busy": summaryBytes}, true
		w.pass(time.Minute, every(10, func() { w.ask(sumOf("idle"), panel()) }))
		both := func(second int) {
			every(6, func() { w.ask(sumOf("busy"), panel()) })(second)
			every(30, func() { w.ask(sumOf("idle"), panel()) })(second)
		}
		w.pass(5*time.Minute, both)
		require.False(w, w.ask(sumOf("busy"), panel()), "the other summary has not had its minimum life")
		require.Contains(w, w.plan.WhyNone(sumOf("busy"), panel(), time.Now().UnixMilli()), "budget is full")
		rep := w.report()
		require.True(w, rep.Budget.Full)
		require.Equal(w, "the summary budget is full", rep.Misses[0].Why)
		w.pass(10*time.Minute, both)
		require.True(w, w.ask(sumOf("busy"), panel()))
		require.False(w, w.ask(sumOf("idle"), panel()))
	})
}

func TestACheapShapeDoesNotWaitOutALargeOnesMinimumLife(t *testing.T) {
	run(t, 1, func(w *world) {
		w.budget, w.bytes, w.foreseen = 100*summaryBytes, map[string]int64{"large": 78 * summaryBytes}, true
		w.pass(time.Minute, every(10, func() { w.ask(sumOf("large"), panel()) }))
		w.bytes["large"] = 80 * summaryBytes
		for i := range 5 {
			w.pass(time.Minute, func(second int) {
				every(25, func() { w.ask(sumOf("large"), panel()) })(second)
				for j := 0; j <= i && second%5 == 0; j++ {
					w.ask(sumOf(fmt.Sprint("small", j)), panel())
				}
			})
		}
		require.True(w, w.ask(sumOf("small0"), panel()))
		require.True(w, w.ask(sumOf("large"), panel()), "it has not had its minimum life")
		require.False(w, w.ask(sumOf("small4"), panel()), "only a small share of the budget is lent")
		require.True(w, w.report().Budget.Full)
	})
}

func TestOperatorCommands(t *testing.T) {
	run(t, 1, func(w *world) {
		keepAsking := func() bool {
			w.pass(time.Minute, func(int) { w.ask(sumOf("m"), panel()) })
			return w.ask(sumOf("m"), panel())
		}
		w.command(about(planner.OpPin, sumOf("pinned")))
		w.command(planner.Command{Op: planner.OpFreeze})
		require.False(w, keepAsking())
		w.command(planner.Command{Op: planner.OpUnfreeze})
		require.True(w, keepAsking())

		rep := w.report()
		require.Equal(w, "sum(rate(m[1m]))", rep.Summaries[0].Expr)
		require.Equal(w, []string{"fleet"}, rep.Summaries[0].Dashboards)
		require.Positive(w, rep.Summaries[0].Hits)

		w.command(about(planner.OpForbid, sumOf("m")))
		keepAsking()
		require.False(w, keepAsking())
		w.command(about(planner.OpAllow, sumOf("m")))
		require.True(w, keepAsking())

		w.pass(time.Hour, nil)
		require.True(w, w.ask(sumOf("pinned"), panel()))
		w.command(about(planner.OpUnpin, sumOf("pinned")))
		w.pass(time.Hour, nil)
		require.Empty(w, w.plan.All())
	})
}

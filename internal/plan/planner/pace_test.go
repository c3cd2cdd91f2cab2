package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/suite"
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

// Wherever a live request and its subqueries stand between their steps, a leaf misses three times and never again.
func TestALiveQueryMissesThreeTimes(t *testing.T) {
	const minute = int64(60_000)
	for _, query := range []string{
		`m`, `m offset 1d`, `m offset 21m30s`, `m @ end()`, `m @ start()`, `m offset 17m @ end()`, `m @ 946684800`, `m @ 946685000`,
		`max_over_time(sum(m)[75s:45s])`, `max_over_time(sum(m)[12m:5m])`, `max_over_time(sum(m offset 17m)[1m:2m])`,
		`max_over_time(sum(m offset 1d)[1h:10m])`, `max_over_time(sum(m offset 5m @ end())[5m:1m])`, `rate(m[1m] anchored offset 21m)`,
	} {
		for _, step := range []int64{0, minute / 4, minute, 4 * minute, 10 * minute} {
			t.Run(fmt.Sprint(query, " every ", step/1000), func(t *testing.T) {
				run(t, 1, func(w *world) {
					var misses []time.Time
					w.pass(45*time.Minute, every(37, func() {
						end := time.Now().UnixMilli() / max(step, 1) * max(step, 1)
						if !w.askFor(query, leaf.Between(end-60*step, end, step)) {
							misses = append(misses, time.Now())
						}
					}))
					require.LessOrEqual(w, len(misses), 3, "%v", misses)
				})
			})
		}
	}
}

// A panel with a time shift looks verbatim until it first jumps.
func TestATimeShiftedPanelMissesThreeTimes(t *testing.T) {
	suite.Large(t)
	for _, shift := range []time.Duration{5 * time.Minute, time.Hour, 24 * time.Hour, 7*24*time.Hour + 11*time.Minute} {
		for _, step := range []time.Duration{15 * time.Second, time.Minute, 4 * time.Minute, 7 * time.Minute, 10 * time.Minute, time.Hour} {
			for _, gap := range []int{13, 37, 140} {
				t.Run(fmt.Sprint(shift, "/", step, "/", gap), func(t *testing.T) {
					missesThreeTimes(t, 2*step+20*time.Minute, gap, func(w *world) bool {
						end := time.Now().Add(-shift).UnixMilli() / step.Milliseconds() * step.Milliseconds()
						return w.ask(sumOf("m"), leaf.Between(end-60*step.Milliseconds(), end, step.Milliseconds()))
					})
				})
			}
		}
	}
}

// A verbatim request of recent times looks live at first, and one with an @ that is still to come is served as if it were.
func TestAVerbatimRequestMissesThreeTimes(t *testing.T) {
	const began, hour = 946684800_000, 3600_000 // synctest's clock
	for name, ask := range map[string]func(*world) bool{
		"instant":         func(w *world) bool { return w.askFor(`m`, leaf.Instant(began)) },
		"instant, offset": func(w *world) bool { return w.askFor(`m offset 1d`, leaf.Instant(began)) },
		"aligned range":   func(w *world) bool { return w.askFor(`m`, leaf.Between(began-hour, began, 15_000)) },
		"range":           func(w *world) bool { return w.askFor(`m`, leaf.Between(began-hour-123, began-123, 14_000)) },
		"short range":     func(w *world) bool { return w.askFor(`m`, leaf.Between(began-hour/12, began, 1000)) },
		"range, offset":   func(w *world) bool { return w.askFor(`m offset 1d`, leaf.Between(began-hour, began, 15_000)) },
		"subquery":        func(w *world) bool { return w.askFor(`max_over_time(sum(m)[1h:1m])`, leaf.Instant(began)) },
		"instant to come": func(w *world) bool { return w.askFor(`m`, leaf.Instant(began+1500_000)) },
		"@ in 10 minutes": func(w *world) bool { return w.askFor(`m @ 946685400`, leaf.Instant(time.Now().UnixMilli())) },
	} {
		for _, gap := range []int{5, 13, 20, 37, 80, 140} {
			t.Run(fmt.Sprint(name, "/", gap), func(t *testing.T) { missesThreeTimes(t, 30*time.Minute, gap, ask) })
		}
		t.Run(name+"/burst", func(t *testing.T) {
			run(t, 3, func(w *world) {
				w.pass(3*time.Second, func(int) { ask(w) })
				for range 12 {
					w.pass(140*time.Second, nil)
					require.True(w, ask(w))
				}
			})
		})
	}
}

// No gateway sees such a request often enough to tell by itself that its time stays.
func TestARareVerbatimInstantMissesThreeTimesOnManyGateways(t *testing.T) {
	for _, ahead := range []int64{-60, 0, 30, 100, 300, 1285, 1453, 1500} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			run(t, 3, func(w *world) {
				at := leaf.Instant(time.Now().UnixMilli() + ahead*1000)
				w.pass(40*time.Minute, func(second int) {
					if second%145 == 0 {
						require.True(w, w.askFor(`m`, at) || second <= 2*145, "a miss after %d s", second)
					}
				})
			})
		})
	}
}

// The window that an instant needs changes as it ages, and an offset reads the same leaf at another time between any two of its misses.
func TestAVerbatimInstantBesideAnOffsetMissesThreeTimesAtAnyAge(t *testing.T) {
	for _, age := range []int64{0, 30, 3480, 3600, 3660, 3720, 4200} {
		for _, gap := range []int{25, 65, 110} {
			t.Run(fmt.Sprint(age, "/", gap), func(t *testing.T) {
				run(t, 3, func(w *world) {
					at := leaf.Instant(time.Now().UnixMilli() - age*1000)
					w.pass(10*time.Minute, func(second int) {
						if second%gap == 0 {
							plain, shifted := w.askFor(`m`, at), w.askFor(`m offset 2h`, at)
							require.True(w, (plain && shifted) || second <= 2*gap, "after %d s: %v, %v", second, plain, shifted)
						}
					})
				})
			})
		}
	}
}

func missesThreeTimes(t *testing.T, length time.Duration, gap int, ask func(*world) bool) {
	run(t, 1, func(w *world) {
		began := time.Now()
		var misses []time.Duration
		w.pass(length, every(gap, func() {
			if !ask(w) {
				misses = append(misses, time.Since(began))
			}
		}))
		require.LessOrEqual(w, len(misses), 3, "%v", misses)
	})
}

// askFor is ask for a query of one leaf. It reports true if there was nothing to read.
func (w *world) askFor(query string, root leaf.Grid) bool {
	times := split.Times{Start: root.Start, End: root.End(), Step: root.Step, Lookback: 300_000}
	q, err := split.New(parser.NewParser(parser.Options{}), query, times)
	require.NoError(w, err)
	o := demand.Observation{Leaf: q.Parts[0].Leaf, Request: root}
	o.Course = q.Course(q.Parts[0], root)
	o.Grid, _ = q.Parts[0].Grids(root)
	return o.Grid.N == 0 || w.observe(o)
}

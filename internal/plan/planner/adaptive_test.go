package planner_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

// queue sends a command, and lets no time pass.
func (w *world) queue(c planner.Command) {
	req, err := json.Marshal(c)
	require.NoError(w, err)
	_, err = w.planner.Ask(req, w.plan, w.fleet)
	require.NoError(w, err)
}

func TestASubqueryOfManyStepsGetsOneSummary(t *testing.T) {
	const day = 24 * 3600_000
	for _, sub := range []struct{ span, step int64 }{{10 * day, 5000}, {30 * day, 10_000}, {23 * day, 1000}, {1_990_000, 1}} {
		for name, request := range map[string]func() leaf.Grid{
			"instant": func() leaf.Grid { return leaf.Instant(time.Now().UnixMilli()) },
			"aligned": panel,
		} {
			t.Run(fmt.Sprint(name, sub), func(t *testing.T) {
				run(t, 1, func(w *world) {
					w.pass(10*time.Minute, func(second int) {
						root := request()
						if second%7 == 0 {
							from := root.Start - sub.span
							hit := w.askWithin(root, sumOf("m"), leaf.Between(from-from%sub.step+sub.step, root.End(), sub.step))
							require.True(w, hit || second < 60, "a miss after %d s", second)
						}
					})
					require.Len(w, w.plan.All(), 1)
				})
			})
		}
	}
}

func TestCommandsDoNotKeepThePlanFromFollowingDemand(t *testing.T) {
	for _, op := range []planner.Op{planner.OpPin, planner.OpUnfreeze, planner.OpAbandon} {
		for _, gap := range []int{1, 8} {
			t.Run(fmt.Sprint(op, "/", gap), func(t *testing.T) {
				run(t, 1, func(w *world) {
					w.pass(time.Minute, func(second int) {
						every(gap, func() { w.queue(about(op, sumOf("steered"))) })(second)
						if second >= 20 {
							require.True(w, w.ask(sumOf("m"), panel()) || second < 40, "a miss after %d s", second-20)
						}
					})
				})
			})
		}
	}
}

func TestAStoppedQuerysLastMissesEarnNothing(t *testing.T) {
	for wait := range 12 {
		run(t, 1, func(w *world) {
			w.pass(time.Duration(wait)*time.Second, nil)
			for range 3 {
				w.ask(sumOf("m"), panel())
			}
			w.queue(about(planner.OpAbandon, sumOf("m")))
			w.pass(time.Minute, nil)
			require.Empty(w, w.added)
		})
	}
}

func TestForbiddingOneTextOfAVariableLeavesTheOthersTheirSummaries(t *testing.T) {
	run(t, 2, func(w *world) {
		text := func(i int) *leaf.Leaf { return sumOf("m", "service", fmt.Sprint(i)) }
		refresh := func() (missed []int) {
			for i := range 201 {
				if !w.ask(text(i), panel()) {
					missed = append(missed, i)
				}
			}
			return missed
		}
		w.pass(time.Minute, every(5, func() { refresh() }))
		require.Len(w, w.plan.All(), 1)
		w.command(about(planner.OpForbid, text(0)))
		w.pass(2*time.Minute, every(5, func() { refresh() }))
		w.pass(25*time.Minute, every(5, func() { require.Equal(w, []int{0}, refresh()) }))
	})
}

func TestALeaderWhoseClockIsBehindGrantsPastTimes(t *testing.T) {
	run(t, 1, func(w *world) {
		w.fleet.Skew = 72 * time.Hour
		w.gateways[0] = demand.New(demand.Config{Skew: func() time.Duration { return w.fleet.Skew }})
		end := time.Now().Add(w.fleet.Skew - 24*time.Hour).UnixMilli()
		w.earnOn(sumOf("m"), leaf.Between(end-3600_123, end, 20_000))
	})
}

func TestInstantsOfTheLastHourShareOneSummary(t *testing.T) {
	run(t, 2, func(w *world) {
		w.pass(20*time.Minute, func(second int) {
			age := time.Duration(second*37%3600) * time.Second
			hit := w.ask(sumOf("m"), leaf.Instant(time.Now().Add(-age).UnixMilli()))
			require.True(w, hit || second < 30, "a miss of %s ago, after %d s", age, second)
		})
		require.Len(w, w.plan.All(), 1)
		require.LessOrEqual(w, w.added[sumOf("m").String()], 2, "at most one of the present came first")
	})
}

func TestARepeatedInstantStaysServedAsItAges(t *testing.T) {
	for _, age := range []time.Duration{0, 50 * time.Second, 10 * time.Minute, 59 * time.Minute} {
		for _, pause := range []int{7, 100} {
			run(t, 2, func(w *world) {
				at := leaf.Instant(time.Now().Add(-age).UnixMilli())
				w.pass(75*time.Minute, func(second int) {
					if second%pause == 0 {
						hit := w.ask(sumOf("m"), at)
						require.True(w, hit || second < 2*pause+30, "a miss after %d s, at first %s old", second, age)
					}
				})
			})
		}
	}
}

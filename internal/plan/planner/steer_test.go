package planner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

func panelWindow() plan.Window { return demand.Windows(panel(), time.Now().UnixMilli())[0] }

// about is a command for a panel that adds up some leaves.
func about(op planner.Op, leaves ...*leaf.Leaf) planner.Command {
	q := planner.Query{Text: leaves[0].String()}
	for i, l := range leaves {
		q.Shapes = append(q.Shapes, planner.Shape{Leaf: []byte(l.Key()), Window: panelWindow()})
		if i > 0 {
			q.Text += " + " + l.String()
		}
	}
	q.Owner = plan.Owner(xxhash.Sum64String(q.Text))
	return planner.Command{Op: op, Queries: []planner.Query{q}}
}

func with(l *leaf.Leaf, op leaf.Op, grouping ...string) *leaf.Leaf {
	other := *l
	other.Op, other.Grouping = op, grouping
	return leaf.New(other)
}

// median is a range's quantile, or else an instant's.
func median(sketch bool) *leaf.Leaf {
	l := *with(sumOf("m"), leaf.Quantile)
	l.Param, l.Sketch = 0.5, sketch
	return leaf.New(l)
}

func (w *world) earn(l *leaf.Leaf) { w.earnOn(l, panel()) }

func (w *world) earnOn(l *leaf.Leaf, g leaf.Grid) {
	w.pass(30*time.Second, every(5, func() { w.ask(l, g) }))
	require.True(w, w.ask(l, g), l.String())
}

func (w *world) requirePinned(leaves ...*leaf.Leaf) {
	w.Helper()
	var want, got []string
	for _, l := range leaves {
		want = append(want, l.String())
	}
	for _, s := range w.plan.All() {
		if s.Pinned {
			got = append(got, s.Leaf.String())
		}
	}
	require.ElementsMatch(w, want, got)
}

// reopen replaces the leader by one that has read the plan from disk.
func (w *world) reopen() {
	p, err := plan.Decode(w.plan.Encode())
	require.NoError(w, err)
	w.plan = p
	w.newLeader()
}

func TestAPinLeavesAFinerSummaryAlone(t *testing.T) {
	run(t, 1, func(w *world) {
		w.earn(with(sumOf("m"), leaf.Sum, "job"))
		w.command(about(planner.OpPin, sumOf("m")))
		w.requirePinned(sumOf("m"))
		w.command(about(planner.OpUnpin, sumOf("m")))
		w.requirePinned()
	})
}

func TestACommandTakesBackOnlyItsOwnPins(t *testing.T) {
	a, b, c, average := sumOf("a"), sumOf("b"), sumOf("c"), with(sumOf("a"), leaf.Avg)
	for _, undo := range []planner.Op{planner.OpUnpin, planner.OpForbid} {
		run(t, 1, func(w *world) {
			w.command(about(planner.OpPin, average))
			w.command(about(planner.OpPin, a))
			w.command(about(undo, a))
			w.requirePinned(average)
		})
	}
	run(t, 1, func(w *world) {
		for _, leaves := range [][]*leaf.Leaf{{a, b}, {a, c}, {a}, {a, b}} {
			w.command(about(planner.OpPin, leaves...))
		}
		w.reopen()
		w.command(about(planner.OpUnpin, a))
		w.command(about(planner.OpUnpin, c, b))
		w.requirePinned(a, b, c)
		w.command(about(planner.OpUnpin, a, b))
		w.requirePinned(a, c)
		w.command(about(planner.OpUnpin, c)) // as the plan's report shows it
		w.requirePinned(a)
		w.command(about(planner.OpUnpin, a, c))
		w.requirePinned()
	})
}

func TestAPinIsUndoneAfterItsQuerysLeavesHaveChanged(t *testing.T) {
	for _, undo := range []planner.Op{planner.OpUnpin, planner.OpForbid} {
		run(t, 1, func(w *world) {
			pin, later := about(planner.OpPin, sumOf("then")), about(undo, sumOf("now"))
			later.Queries[0].Owner = pin.Queries[0].Owner
			w.command(pin)
			w.command(later)
			w.requirePinned()
		})
	}
}

func TestAllowLiftsOnlyItsOwnForbids(t *testing.T) {
	run(t, 1, func(w *world) {
		a, b, finer := sumOf("a"), sumOf("b"), with(sumOf("a"), leaf.Sum, "pod")
		for _, leaves := range [][]*leaf.Leaf{{finer}, {a}, {a, b}} {
			w.command(about(planner.OpForbid, leaves...))
		}
		w.reopen()
		w.command(about(planner.OpAllow, a, b))
		require.Equal(w, []string{finer.String(), a.String()}, w.report().Forbidden)
		w.command(about(planner.OpAllow, a))
		w.command(about(planner.OpAllow, a))
		require.Equal(w, []string{finer.String()}, w.report().Forbidden)
	})
}

func TestAForbidWithNoRangeDrainsASketch(t *testing.T) {
	run(t, 1, func(w *world) {
		w.earn(median(true))
		w.command(about(planner.OpForbid, median(false)))
		w.pass(2*time.Minute, every(5, func() { w.ask(median(true), panel()) }))
		require.Empty(w, w.plan.All())
	})
}

func TestAForbidLeavesAnotherQueryTheSummaryThatTheyShared(t *testing.T) {
	run(t, 1, func(w *world) {
		average := with(sumOf("m"), leaf.Avg)
		w.earn(average)
		w.command(about(planner.OpForbid, sumOf("m")))
		w.pass(5*time.Minute, every(5, func() { require.True(w, w.ask(average, panel())) }))
		w.pass(20*time.Minute, every(5, func() { w.ask(average, panel()) }))
		require.Len(w, w.plan.All(), 1)
	})
}

func TestAFrozenPlanDeletesWhatIsForbiddenAndNothingElse(t *testing.T) {
	run(t, 1, func(w *world) {
		w.earn(sumOf("idle"))
		w.pass(planner.MinLife-30*time.Second, nil)
		w.earn(sumOf("m"))
		w.pass(20*time.Second, nil)
		require.Equal(w, plan.Draining, w.plan.Get(1).State)
		w.command(planner.Command{Op: planner.OpFreeze})
		w.command(about(planner.OpForbid, sumOf("m")))
		w.pass(2*time.Minute, every(5, func() { w.ask(sumOf("m"), panel()) }))
		require.True(w, w.plan.Has(1))
		require.False(w, w.plan.Has(2))
	})
}

// Those releases stored no owners. 0.1.0 let an instant's quantile be a sketch, and both could pin a finer summary.
func TestThePinsAndForbidsOfEarlierReleasesCanBeUndone(t *testing.T) {
	run(t, 1, func(w *world) {
		finer, lifted := with(sumOf("a"), leaf.Sum, "job"), sumOf("b", "pod", "1").Lift([]string{"pod"})
		d := w.plan.Next(0)
		for _, l := range []*leaf.Leaf{median(true), finer} {
			id := d.Add(w.plan, l, plan.Window{}, "")
			d.Changes = append(d.Changes, plan.Change{Kind: plan.Pin, ID: id})
		}
		d.Policy.Forbidden = []plan.Forbid{{Leaf: sumOf("b", "pod", "1")}, {Leaf: lifted}, {Leaf: with(sumOf("c"), leaf.Sum, "pod")}}
		w.commit(d)

		w.command(about(planner.OpPin, median(false))) // as the upgrade from 0.1.0 asks
		w.command(about(planner.OpUnpin, median(false)))
		w.command(about(planner.OpUnpin, sumOf("a")))
		w.requirePinned(finer)
		w.command(about(planner.OpUnpin, finer))
		w.requirePinned()
		w.command(about(planner.OpAllow, sumOf("b", "pod", "1")))
		w.command(about(planner.OpAllow, sumOf("c")))
		require.Equal(w, []string{"sum by (pod) (rate(c[1m]))"}, w.report().Forbidden)
	})
}

func TestAnElectionRevivesNothing(t *testing.T) {
	for after := range 25 {
		t.Run(fmt.Sprint(after, " s after the drain"), func(t *testing.T) {
			run(t, 1, func(w *world) {
				w.earn(sumOf("m"))
				for w.plan.Get(1).State == plan.Active {
					w.pass(time.Second, nil)
				}
				w.pass(time.Duration(after)*time.Second, nil)
				w.newLeader()
				w.pass(2*time.Minute, nil)
				require.Empty(w, w.plan.All())
			})
		})
	}
}

func TestAUseJustAfterADrainRevivesItAcrossAnElection(t *testing.T) {
	run(t, 1, func(w *world) {
		w.earn(sumOf("m"))
		for w.plan.Get(1).State == plan.Active {
			w.pass(time.Second, nil)
		}
		w.pass(2*time.Second, nil)
		w.ask(sumOf("m"), panel())
		w.pass(2*time.Second, nil)
		w.notes = w.planner.Notes(w.plan)
		w.newLeader()
		w.pass(2*time.Minute, nil)
		require.Equal(w, plan.Active, w.plan.Get(1).State)
	})
}

// pinAsEarlier commits pins with no owner.
func (w *world) pinAsEarlier(window plan.Window, leaves ...*leaf.Leaf) {
	d := w.plan.Next(0)
	for _, l := range leaves {
		id := d.Add(w.plan, l, window, "")
		d.Changes = append(d.Changes, plan.Change{Kind: plan.Pin, ID: id})
	}
	w.commit(d)
}

func TestAnEarlierReleasesPinOutlastsAnotherQuerys(t *testing.T) {
	a, b, c := sumOf("a"), sumOf("b"), sumOf("c")
	for _, window := range []plan.Window{panelWindow(), {}} { // The new pin takes the same summary, or makes another.
		run(t, 1, func(w *world) {
			w.pinAsEarlier(window, a, b)
			w.command(about(planner.OpPin, b))
			w.reopen()
			w.command(about(planner.OpUnpin, b))
			w.requirePinned(a, b)
			w.command(about(planner.OpPin, b, c))
			w.command(about(planner.OpUnpin, a, b))
			w.requirePinned(b, c)
			w.command(about(planner.OpUnpin, b, c))
			w.requirePinned()
		})
	}
}

func TestAnEarlierReleasesPinOutlastsTheForbidOfAQueryThatSharesIt(t *testing.T) {
	run(t, 1, func(w *world) {
		average := with(sumOf("a"), leaf.Avg)
		w.pinAsEarlier(panelWindow(), average)
		w.command(about(planner.OpForbid, sumOf("a")))
		w.requirePinned(average)
		w.command(about(planner.OpForbid, average))
		w.requirePinned()
	})
}

func TestAnEarlierReleasesForbidOutlastsAnotherQuerys(t *testing.T) {
	run(t, 1, func(w *world) {
		a, b, c := sumOf("a"), sumOf("b"), sumOf("c")
		d := w.plan.Next(0)
		d.Policy.Forbidden = []plan.Forbid{{Leaf: a}, {Leaf: b}}
		w.commit(d)
		w.command(about(planner.OpForbid, b))
		w.reopen()
		w.command(about(planner.OpAllow, b))
		require.Equal(w, []string{a.String(), b.String()}, w.report().Forbidden)
		w.command(about(planner.OpForbid, b, c))
		w.command(about(planner.OpAllow, a, b))
		require.Equal(w, []string{b.String(), c.String()}, w.report().Forbidden)
		w.command(about(planner.OpAllow, b, c))
		require.Empty(w, w.report().Forbidden)
	})
}

func TestTheFirstReleasesForecastWithAnOffsetCanBeUnpinnedAndAllowed(t *testing.T) {
	of := func(series string) *leaf.Leaf {
		l := *sumOf("m")
		l.Series = series
		return leaf.New(l)
	}
	for today, then := range map[string]string{
		"predict_linear(_[5m] offset 1m, 60)":               "predict_linear(_[5m], 120)",
		"abs(predict_linear(_[5m] offset -1s500ms, 1e+06))": "abs(predict_linear(_[5m], 999998.5))",
	} {
		run(t, 1, func(w *world) {
			other := of("predict_linear(_[5m], 60)")
			w.pinAsEarlier(panelWindow(), of(then), other)
			w.command(about(planner.OpUnpin, of(today)))
			w.requirePinned(other)
			d := w.plan.Next(0)
			d.Policy.Forbidden = []plan.Forbid{{Leaf: of(then)}}
			w.commit(d)
			w.command(about(planner.OpAllow, of(today)))
			require.Empty(w, w.report().Forbidden)
		})
	}
}

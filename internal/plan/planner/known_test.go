package planner_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

// A gateway tells others of its misses once a second.
func TestKnownAKilledGatewayLosesTheMissesOfItsLastSecond(t *testing.T) {
	run(t, 2, func(w *world) {
		w.ask(sumOf("m"), panel()) // on the second
		w.gateways = w.gateways[:1]
		w.pass(time.Minute, every(30, func() { w.ask(sumOf("m"), panel()) }))
		w.pass(time.Minute, nil)
		var broken error
		if !w.ask(sumOf("m"), panel()) {
			broken = errors.New("there is no summary a minute after the third miss")
		}
		knownbug.Open(w, "k23-misses-lost", broken)
	})
}

// Release 0.2.0 stored the same for a pin of the finer query, which this unpin must leave.
func TestKnownAnEarlierReleasesPinOnAFinerSummaryOutlastsItsUnpin(t *testing.T) {
	run(t, 1, func(w *world) {
		w.pass(time.Minute, every(10, func() { w.ask(with(sumOf("m"), leaf.Sum, "job"), panel()) }))
		d := w.plan.Next(0)
		d.Changes = []plan.Change{{Kind: plan.Pin, ID: 1}}
		w.commit(d)
		w.command(about(planner.OpUnpin, sumOf("m")))
		var broken error
		if w.plan.Get(1).Pinned {
			broken = errors.New("the finer summary is still pinned")
		}
		knownbug.Open(w, "old-pin-lost-to-other-query", broken)
	})
}

// Each request has another phase, and only a grid of 1 ms holds them all.
func TestKnownWholeSecondsWithAnOddStepAreNotServed(t *testing.T) {
	run(t, 1, func(w *world) {
		ask := func() bool {
			end := time.Now().Unix() * 1000
			return w.ask(sumOf("m"), leaf.Between(end-600_000, end, 1637))
		}
		w.pass(2*time.Minute, every(7, func() { ask() }))
		var broken error
		if !ask() {
			broken = errors.New("there is no summary after two minutes of misses")
		}
		knownbug.Open(w, "poller-fills-budget-with-dead-summaries", broken)
	})
}

// With no controller, a gateway answers from the plan alone.
func TestKnownThePlanAloneListsFewerOfAVersionsChanges(t *testing.T) {
	run(t, 1, func(w *world) {
		const shapes = 20
		w.pass(3*time.Second, func(int) { w.askAll("m", shapes) })
		added := w.plan.Version
		w.pass(planner.MinLife+2*time.Minute, nil)
		changes, err := planner.DescribeChanges(w.plan, added, planner.Selection{})
		require.NoError(w, err)
		var broken error
		if changes.Known < shapes {
			broken = fmt.Errorf("it lists %d of %d changes", changes.Known, shapes)
		}
		knownbug.Open(w, "c15-plan-changes", broken)
	})
}

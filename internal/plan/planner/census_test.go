package planner

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// twoNodes is a planner whose nodes a and b both hold every summary, with 1,000 bytes.
type twoNodes struct {
	*testing.T
	*Planner
	now    time.Time
	plan   *plan.Plan
	fleet  plan.Fleet
	held   map[cluster.ID][]plan.Holding // of the nodes that report
	budget int64
}

func newTwoNodes(t *testing.T, summaries int) *twoNodes {
	w := &twoNodes{T: t, now: time.Unix(1e9, 0), held: map[cluster.ID][]plan.Holding{}, budget: 1 << 40}
	w.fleet.Map = &cluster.Map{Layout: placement.Layout{Shards: 1, Spread: 1}, Copies: 3, Shards: []cluster.Shard{{Warm: []cluster.ID{"a", "b"}}}}
	w.fleet.Applied = map[cluster.ID]uint64{"a": 1, "b": 1}
	d := plan.Empty().Next(0)
	for i := range summaries {
		l := leaf.New(leaf.Leaf{Series: "_", Op: leaf.Sum, Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint("m", i))}})
		id := d.Add(plan.Empty(), l, plan.Window{Step: 15_000, Span: 3600_000}, "")
		for node := range w.fleet.Applied {
			w.held[node] = append(w.held[node], plan.Holding{ID: id, Serving: true, Bytes: 1000})
		}
	}
	var err error
	w.plan, err = plan.Empty().Apply(d)
	require.NoError(t, err)
	w.lead(nil)
	return w
}

func (w *twoNodes) lead(notes []byte) {
	w.Planner = New(Config{Now: func() time.Time { return w.now }, Notes: notes, Logger: slog.New(slog.DiscardHandler)})
}

// pass lets some seconds go by, and returns the most holdings that a node was asked for in one of them.
func (w *twoNodes) pass(seconds int) (mostAsked int) {
	for range seconds {
		w.now = w.now.Add(time.Second)
		if d, ok := w.Round(w.now, w.plan, w.fleet); ok {
			var err error
			w.plan, err = w.plan.Apply(d)
			require.NoError(w, err)
		}
		for node, held := range w.held {
			rep := telemetry.Report{Budget: telemetry.Budget{Bytes: w.budget, Upkeep: time.Hour}}
			for _, h := range held {
				rep.Used += h.Bytes
			}
			mostAsked = max(mostAsked, Tell(w, w.Planner, node, rep, held))
		}
	}
	return mostAsked
}

func (w *twoNodes) draining() (ids []plan.ID) {
	for _, s := range w.plan.All() {
		if s.State == plan.Draining {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

func TestALargePlanIsCountedInBoundedStepsAndThenLeftAlone(t *testing.T) {
	w := newTwoNodes(t, 3*censusSummaries)
	require.LessOrEqual(t, w.pass(4), censusSummaries)
	for _, u := range w.usage {
		require.EqualValues(t, 2000, u.total().Bytes)
		require.Empty(t, u.large)
	}
	require.Zero(t, w.pass(30))

	w.held["a"][7].Bytes = 5000 // and the report that names it is lost
	w.pass(45)
	require.EqualValues(t, 6000, w.usage[8].total().Bytes)
}

func TestAChangeThatANodeNamesIsCountedAtOnce(t *testing.T) {
	w := newTwoNodes(t, 10)
	w.pass(2)
	w.held["a"][2].Bytes = 5000
	w.Observe(cluster.Member{ID: "a", Role: cluster.Node}, telemetry.Report{Changed: []plan.ID{3}}.Encode())
	require.Equal(t, 1, w.pass(1))
	require.EqualValues(t, 6000, w.usage[3].total().Bytes)
}

func TestSummariesThatNeverWarmCrowdNoOthersOutOfTheCensus(t *testing.T) {
	w := newTwoNodes(t, 3*censusSummaries)
	for i := range w.held["a"][1:] {
		w.held["a"][1+i].Serving = false
	}
	w.pass(12)
	w.held["a"][0].Bytes = 5000
	w.pass(60)
	require.EqualValues(t, 6000, w.usage[1].total().Bytes)
}

func TestASilentNodeHoldsUpNoCensusAndErasesNoTally(t *testing.T) {
	w := newTwoNodes(t, 1)
	delete(w.held, "b")
	w.pass(5)
	require.EqualValues(t, 1000, w.usage[1].total().Bytes)
	delete(w.held, "a")
	w.pass(120)
	require.EqualValues(t, 1000, w.usage[1].total().Bytes)
}

// The nodes' totals include the summaries that are not counted yet, so the notes' sizes must not come on top.
func TestANewLeaderEvictsNothingFromNodesThatAreNearlyFull(t *testing.T) {
	const summaries = 3 * censusSummaries
	w := newTwoNodes(t, summaries)
	w.budget = summaries * 1300
	w.pass(15)
	w.lead(w.Notes(w.plan))
	w.pass(30)
	require.Empty(t, w.draining())
}

func TestALargeShareIsChargedToTheNodeThatHasIt(t *testing.T) {
	w := newTwoNodes(t, 2000)
	w.budget = 4_000_000
	w.held["a"][4].Bytes = 3_000_000
	w.pass(2)
	r := w.newRound(w.now, w.plan, w.fleet)
	rm, u := r.newCapacity(), w.usage[5]
	amounts := map[cluster.ID]int64{}
	for _, c := range rm.claims(w.plan.Get(5).Leaf, w.plan.Get(5).Window, &u.tally, u.cost())[firstNode:] {
		amounts[rm.nodes[c.resource]] = c.amount
	}
	require.Equal(t, map[cluster.ID]int64{"a": 3_000_000, "b": 1000}, amounts)
}

func TestAWiderSummaryStandsForAShapeBeforeANewLeaderHasCountedIt(t *testing.T) {
	w := newTwoNodes(t, 0)
	total := leaf.New(leaf.Leaf{Series: "_", Op: leaf.Sum, Matchers: ofMetric("m")})
	window := plan.Window{Step: 15_000, Span: 3600_000}
	d := w.plan.Next(0)
	id := d.Add(w.plan, total.Lift([]string{"job"}), window, "")
	var err error
	w.plan, err = w.plan.Apply(d)
	require.NoError(t, err)
	require.False(t, w.plan.Get(id).Leaf.Fits(total))
	for node := range w.fleet.Applied {
		w.held[node] = []plan.Holding{{ID: id, Serving: true, Groups: 3}}
	}
	w.pass(15)
	w.lead(w.Notes(w.plan))
	require.NotNil(t, w.newRound(w.now, w.plan, w.fleet).find(total, window, plan.Active))
}

func TestOnlyItsKeepersAreChargedForASummaryOrCanMakeItWarm(t *testing.T) {
	w := newTwoNodes(t, 1)
	s, shard := w.plan.Get(1), &w.fleet.Map.Shards[0]
	shard.Warm = []cluster.ID{"a", "b", "c", "d"}
	shard.Division = &cluster.Division{Keepers: []cluster.Keeper{{ID: "b"}, {ID: "c"}}}
	delete(w.held, "b")
	w.pass(15)
	require.False(t, w.usage[1].warmEverywhere, "only a has answered, and it is no keeper")

	w.held["b"] = slices.Clone(w.held["a"])
	w.held["a"][0].Bytes = 0
	w.pass(15)
	require.True(t, w.usage[1].warmEverywhere)
	rm := w.newRound(w.now, w.plan, w.fleet).newCapacity()
	claims := rm.claims(s.Leaf, s.Window, &tally{}, telemetry.Budget{Bytes: 2000})[firstNode:]
	require.Equal(t, []claim{{resource: rm.index["b"], amount: 1000}}, claims)
}

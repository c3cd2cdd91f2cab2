package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
)

const wideningShards = 8

// widening is a world in which metrics move again and again, so that each shard is by turns a source and a target.
type widening struct {
	*world
	kinds       func(*world) []func(*node) // if set, the only faults of nodes
	bug         wideningBug
	retries     bool    // as widen.Move.Retries
	clientsOnly bool    // only what clients get back is checked
	stragglers  float64 // the share of messages that come again much later, and of requests that follow an old map

	layout    placement.Layout
	selectors []*selector
	entries   map[uint64]entry // by the value that stands for each in a log
	contents  map[*state]*contents
	drivers   [][wideningShards]*driver // by node
	gateways  []*gateway

	planner     cluster.Directory   // the controller's
	directories []cluster.Directory // all that the controller has had

	writes    []*writeOp
	deletions []*deleteOp
	records   map[moveID]*moveRecord
	placings  [len(metrics)][]*placing // the layout's, and then each that a shard has published

	aim     *moment         // if set, all faults strike then
	awaited *moment         // at which the next fault is to strike
	exposed cluster.ShardID // the shard that reached it
}

// A moment is when a step is about to be sent, or has just been applied. Step 0 stands for warming.
type moment struct {
	step    widen.Step
	applied bool
}

func (x *widening) reach(m moment, shard cluster.ShardID) {
	if x.awaited != nil && *x.awaited == m && x.chance(0.4) { // not always the first shard of a round
		x.awaited = nil
		x.exposed = shard
	}
}

func pick[T any](w *world, from []T) T { return from[w.rng.IntN(len(from))] }

func newWidening(seed uint64, story func(string, ...any)) *widening {
	nodes := 3 + rand.New(rand.NewPCG(seed, 1)).IntN(4)
	w := newWorld(seed, nodes, 3, wideningShards, bugs{})
	w.story = story
	w.publish(func(m *cluster.Map) {
		for s := range m.Shards {
			order := w.rng.Perm(nodes)
			m.Shards[s].Replicas = []cluster.ID{w.nodes[order[0]].id, w.nodes[order[1]].id, w.nodes[order[2]].id}
		}
	})
	x := &widening{
		world:     w,
		layout:    placement.Layout{Shards: wideningShards, Spread: 1 + w.rng.IntN(3), Bundled: w.chance(0.5)},
		selectors: newSelectors(),
		entries:   map[uint64]entry{},
		contents:  map[*state]*contents{nil: {}},
		drivers:   make([][wideningShards]*driver, nodes),
		records:   map[moveID]*moveRecord{},
	}
	w.onNewState = x.applied
	x.planner = cluster.NewDirectory(x.layout)
	x.directories = []cluster.Directory{x.planner}
	for metric := range metrics {
		x.placings[metric] = []*placing{x.newPlacing(metric)}
	}
	for i := range nodes {
		x.gateways = append(x.gateways, &gateway{widening: x, endpoint: i, directory: x.planner, cache: map[*selector]cachedAnswer{}})
	}
	w.requireHealthy()
	x.tickDrivers()
	return x
}

// traffic has clients and the controller act until a time.
func (x *widening) traffic(until time.Duration, deletions float64) {
	g := pick(x.world, x.gateways)
	switch {
	case x.chance(deletions):
		g.delete(pick(x.world, x.selectors))
	case x.chance(x.stragglers): // a sender that gives up at once
		g.write(seriesID(x.rng.IntN(seriesCount)), x.between(0, 50*ms))
	case x.chance(0.45):
		g.write(seriesID(x.rng.IntN(seriesCount)), 3*time.Second)
	case x.chance(0.5):
		g.query(pick(x.world, x.selectors))
	case x.chance(0.3):
		x.propose()
	case x.chance(0.1):
		g.directory = g.directory.Learn(x.planner.Grids())
	default:
		x.reportGrids(pick(x.world, x.nodes))
	}
	if x.now < until {
		x.after(x.between(0, 60*ms), func() { x.traffic(until, deletions) })
	}
}

// staleGateway keeps its refs, fences and cache, which no real restart would.
func (x *widening) staleGateway(n *node) {
	x.note("stale gateway", n.id)
	x.gateways[n.index].directory = pick(x.world, x.directories)
}

func (x *widening) staleController(*node) {
	x.note("stale controller")
	x.planner = pick(x.world, x.directories)
}

// loseTail cuts the exposed shard's primary off from its backups only, and then kills it.
// Until then, other nodes can hear of entries that will never commit.
func (x *widening) loseTail(*node) {
	view := *x.view(x.exposed)
	n := x.node(view.Primary)
	x.block("lost tail", func(from, to int) bool {
		return from == n.index && to != x.controller() && view.Has(x.nodes[to].id)
	})
	for range x.rng.IntN(50) { // writes of other metrics
		x.submit(n, x.exposed)
	}
	x.after(x.between(0, 2*time.Second), func() { x.crash(n) })
}

// endureFaults aims most faults at the primary that a step concerns, at a moment drawn at random.
func (x *widening) endureFaults(until time.Duration) {
	faults := x.faults()
	if x.chance(0.2) {
		faults = x.logFaults()
	}
	faults = append(faults, x.loseTail, x.loseTail, x.loseTail)
	if x.kinds != nil {
		faults = x.kinds(x.world)
	}
	faults = slices.DeleteFunc(faults, func(func(*node)) bool { return x.chance(0.4) })
	faults = append(faults, x.staleGateway, x.staleController)
	gap := pick(x.world, []time.Duration{500 * ms, 2 * time.Second, 4 * time.Second})
	for x.now < until && x.err == nil {
		x.run(x.between(0, 2*gap))
		victim := pick(x.world, x.nodes)
		if x.chance(0.7) && x.runTo(x.anyMoment()) {
			victim = x.primary(x.exposed)
		}
		x.checkWound()
		pick(x.world, faults)(victim)
	}
}

// endureAimedFaults fails a primary whenever a move reaches one moment, and lets the shard fail over before the next fault.
func (x *widening) endureAimedFaults(until time.Duration, at moment) {
	faults := []func(*node){x.loseTail, x.loseTail, x.crash, x.pause, x.isolate, x.swapDisk}
	for x.now < until && x.err == nil {
		if x.runTo(at) {
			x.checkWound()
			pick(x.world, faults)(x.primary(x.exposed))
			x.staleGateway(pick(x.world, x.nodes))
			x.backUp(pick(x.world, x.nodes))
			x.write(x.exposed, longestFault)
		}
	}
}

func (x *widening) anyMoment() moment {
	return moment{step: widen.Step(x.rng.IntN(int(widen.Rollback) + 1)), applied: x.chance(0.3)}
}

// runTo reports whether some move reaches a moment soon.
func (x *widening) runTo(at moment) bool {
	x.awaited = &at
	reached := x.runUntil(2*time.Second, func() bool { return x.awaited == nil })
	if reached {
		x.note(fmt.Sprintf("fault at step %2d", at.step), x.exposed)
	}
	return reached
}

// simulate runs traffic, moves and faults, and then heals the cluster.
func (x *widening) simulate() *world {
	x.stragglers = pick(x.world, []float64{0, 0.02, 0.1})
	until := x.now + 25*time.Second
	x.traffic(until, pick(x.world, []float64{0, 0.003, 0.015}))
	switch {
	case x.aim != nil:
		x.endureAimedFaults(until, *x.aim)
	case x.kinds == nil && x.chance(0.3):
		x.endureAimedFaults(until, x.anyMoment())
	default:
		x.endureFaults(until)
	}
	x.stragglers = 0
	x.run(2*longestFault + 2*time.Second)
	x.heal()
	x.run(12 * time.Second) // for nodes with slow disks to count as fit again
	x.requireHealthy()
	x.checkEnd()
	return x.world
}

func TestMetricsWidenUnderFaults(t *testing.T) {
	run := func(seed uint64, tell func(string, ...any)) *world { return newWidening(seed, tell).simulate() }
	runWorlds(t, run,
		"finished move", "move resumed before Decide", "move resumed after Decide", "cancel by a source", "inquiry by a target",
		"target rolled back", "copy refused", "redirect", "unknown ref", "cached reply", "deletion", "stale gateway",
		"stale controller", "log lost", "takeover", "reload", "copy", "old disk", "empty disk")
}

func TestMovesThatRetryTheirSwitchWidenUnderFaults(t *testing.T) {
	run := func(seed uint64, tell func(string, ...any)) *world {
		x := newWidening(seed, tell)
		x.retries = true
		return x.simulate()
	}
	runWorlds(t, run, "finished move", "move finished after a thaw", "move resumed before Decide", "move resumed after Decide",
		"target rolled back", "deletion", "log lost", "takeover", "old disk", "empty disk")
}

// Times here are simulated: a commit takes up to 50 ms.
func TestWideningWithoutFaultsFailsNoRequest(t *testing.T) {
	run := func(seed uint64, tell func(string, ...any)) *world {
		x := newWidening(seed, tell)
		x.traffic(x.now+3*time.Second, 0.003)
		x.run(9 * time.Second)
		x.checkEnd()
		if x.count["request failed"] > 0 || x.count["cancel by a source"] > 0 {
			x.failf("a request failed, or a source stayed frozen for a second")
		}
		return x.world
	}
	runWorlds(t, run, "finished move", "wait for a switch", "redirect")
}

func TestASeedOfWideningRepeatsExactly(t *testing.T) {
	for seed := range uint64(3) {
		a, b := newWidening(seed, nil).simulate(), newWidening(seed, nil).simulate()
		require.Equal(t, a.count, b.count)
		require.Equal(t, a.serial, b.serial)
	}
}

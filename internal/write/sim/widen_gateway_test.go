package sim

// This file is the side of gateways and of the controller in widening, and the series that they work on.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
)

const (
	seriesPerMetric = 12
	seriesCount     = seriesPerMetric * len(metrics)
	never           = time.Duration(math.MaxInt64)
)

var metrics = [...]string{"requests", "latency_bucket"}

type (
	seriesID  int
	seriesSet uint32
)

func (s seriesSet) has(id seriesID) bool { return s>>id&1 == 1 }

func seriesOf(metric int) seriesSet { return (1<<seriesPerMetric - 1) << (metric * seriesPerMetric) }

func (id seriesID) metric() int { return int(id) / seriesPerMetric }

// labels gives each metric a source of four pods, six small sources in two jobs, and two series with no source.
func (id seriesID) labels() labels.Labels {
	name, i := metrics[id.metric()], int(id)%seriesPerMetric
	switch {
	case i < 4:
		return labels.FromStrings("__name__", name, "job", "state", "instance", "huge", "pod", fmt.Sprint("p", i))
	case i < 10:
		return labels.FromStrings("__name__", name, "job", fmt.Sprint("j", i%2), "instance", fmt.Sprint("i", i%3))
	}
	return labels.FromStrings("__name__", name, "code", fmt.Sprint(i))
}

type selector struct {
	matchers []*labels.Matcher
	selected seriesSet
}

// newSelectors begins with one for each whole metric.
func newSelectors() (all []*selector) {
	equal := func(name, value string) *labels.Matcher { return labels.MustNewMatcher(labels.MatchEqual, name, value) }
	named := func(re string) *labels.Matcher { return labels.MustNewMatcher(labels.MatchRegexp, "__name__", re) }
	for _, matchers := range [][]*labels.Matcher{
		{equal("__name__", metrics[0])},
		{equal("__name__", metrics[1])},
		{equal("__name__", metrics[0]), equal("job", "j0")},
		{equal("__name__", metrics[1]), equal("instance", "huge"), equal("pod", "p1")},
		{named(metrics[0] + "|" + metrics[1]), equal("instance", "i1")},
		{named(".+")},
	} {
		sel := &selector{matchers: matchers}
		for id := range seriesID(seriesCount) {
			if labels.Selector(matchers).Matches(id.labels()) {
				sel.selected |= 1 << id
			}
		}
		all = append(all, sel)
	}
	return all
}

// operation is a client's request, as the client saw it.
type operation struct {
	start, end   time.Duration // end is never while the request is open
	acknowledged bool
}

func (op *operation) open() bool { return op.end == never }

type writeOp struct {
	operation
	id     int
	series seriesID
	time   int64
}

type deleteOp struct {
	operation
	*selector
	from, to int64
}

func (d *deleteOp) covers(w *writeOp) bool {
	return d.selected.has(w.series) && d.from <= w.time && w.time <= d.to
}

// begin opens a request, which the client gives up after a timeout.
func (x *widening) begin(op *operation, timeout time.Duration) {
	*op = operation{start: x.now, end: never}
	x.after(timeout, func() {
		if op.open() {
			x.count["request failed"]++
			op.end = x.now
		}
	})
}

func (x *widening) acknowledge(op *operation, kind string) {
	op.end = x.now
	op.acknowledged = true
	x.count[kind]++
	slowest := "slowest " + kind + ", ms"
	x.count[slowest] = max(x.count[slowest], int((op.end-op.start)/ms))
}

// A gateway shares a node's links, but not its faults.
type gateway struct {
	*widening
	endpoint  int
	directory cluster.Directory
	fences    [wideningShards]uint64
	refs      [seriesCount]shardRef
	cache     map[*selector]cachedAnswer
}

type shardRef struct {
	shard cluster.ShardID
	ref   uint64
}

type cachedAnswer struct {
	route   cluster.Route
	replies []reply // one for each of the route's shards
}

func (g *gateway) learn(shard cluster.ShardID, r reply) {
	if r.fenced {
		g.fences[shard] = r.fence
	}
	switch r.Verdict {
	case widen.Redirect:
		g.count["redirect"]++
		g.directory = g.directory.Learn(r.Grids)
	case widen.Wait:
		g.count["wait for a switch"]++
	case widen.Missing:
		g.failf("a shard of a published grid cannot answer")
	}
}

func (g *gateway) write(series seriesID, timeout time.Duration) *writeOp {
	op := &writeOp{id: len(g.writes), series: series, time: int64(g.now)}
	if g.chance(0.2) { // a late sample
		op.time = g.rng.Int64N(op.time)
	}
	g.writes = append(g.writes, op)
	g.begin(&op.operation, timeout)
	g.sendWrite(op)
	return op
}

func (g *gateway) sendWrite(op *writeOp) {
	to := g.refs[op.series]
	var pins []widen.Pin
	if to.ref == 0 {
		to.shard, pins = g.directory.ShardOf(op.series.labels())
	}
	req := g.appendTo(to.shard, g.writeEntry(op, to.ref, g.fences[to.shard], pins))
	g.repeat(g.endpoint, to.shard, g.primary, req, op.open, func(r reply) {
		g.learn(to.shard, r)
		switch {
		case r.unknownRef:
			g.count["unknown ref"]++
			g.refs[op.series] = shardRef{}
			g.sendWrite(op)
		case r.fenced, r.Verdict == widen.Redirect:
			g.sendWrite(op)
		case r.Verdict == widen.Wait:
			g.after(50*ms, func() { g.sendWrite(op) })
		case r.Verdict == widen.Proceed:
			g.refs[op.series] = shardRef{to.shard, r.ref}
			g.acknowledge(&op.operation, "write")
			g.checkReplicas(op.series.metric(), []*writeOp{op})
		}
	})
}

func (g *gateway) delete(sel *selector) {
	op := &deleteOp{selector: sel, to: int64(g.now)}
	if g.chance(0.3) {
		op.to = g.rng.Int64N(op.to)
	}
	op.from = op.to - int64(g.between(0, 3*time.Second))
	g.deletions = append(g.deletions, op)
	g.begin(&op.operation, 5*time.Second)
	g.sendDeletion(op)
}

// sendDeletion starts again after any redirect. Otherwise it repeats only the shards that have not taken the deletion.
func (g *gateway) sendDeletion(op *deleteOp) {
	route := g.directory.Route(op.matchers)
	left := len(route.Shards)
	redirected := false
	wanted := func() bool { return op.open() && !redirected }
	var sendTo func(cluster.ShardID)
	sendTo = func(shard cluster.ShardID) {
		req := g.appendTo(shard, g.deletionEntry(op, g.fences[shard], route.Pins(shard)))
		g.repeat(g.endpoint, shard, g.primary, req, wanted, func(r reply) {
			g.learn(shard, r)
			switch {
			case r.Verdict == widen.Redirect:
				redirected = true
				g.sendDeletion(op)
			case r.fenced, r.Verdict == widen.Wait:
				g.after(50*ms, func() { sendTo(shard) })
			case left > 1:
				left--
			default:
				g.acknowledge(&op.operation, "deletion")
			}
		})
	}
	for _, shard := range route.Shards {
		sendTo(shard)
	}
}

func (g *gateway) query(sel *selector) *operation {
	op := &operation{}
	g.begin(op, 2*time.Second)
	g.sendQuery(op, sel, nil)
	return op
}

// sendQuery asks all shards of the route, and starts again after any redirect. Only a planted bug keeps any samples then.
func (g *gateway) sendQuery(op *operation, sel *selector, kept []sample) {
	route := g.directory.Route(sel.matchers)
	cached := make([]reply, len(route.Shards))
	if c := g.cache[sel]; c.route.Stamp() == route.Stamp() || g.bug == cacheByIndex {
		copy(cached, c.replies)
	}
	replies := make([]reply, len(route.Shards))
	left := len(replies)
	for i, shard := range route.Shards {
		req := g.readFrom(shard, sel, route.Pins(shard), cached[i].pos)
		g.repeat(g.endpoint, shard, g.anyReplica, req, op.open, func(r reply) {
			g.learn(shard, r)
			if r.onlyNewer {
				g.count["cached reply"]++
				r.samples = slices.Concat(cached[i].samples, r.samples)
			}
			replies[i] = r
			left--
			if left == 0 {
				g.merge(op, sel, cachedAnswer{route, replies}, kept)
			}
		})
	}
}

func (g *gateway) merge(op *operation, sel *selector, answer cachedAnswer, samples []sample) {
	redirected := false
	for _, r := range answer.replies {
		samples = append(samples, r.samples...)
		redirected = redirected || r.Verdict == widen.Redirect
	}
	switch {
	case redirected && g.bug == keepReplies:
		g.sendQuery(op, sel, samples)
	case redirected:
		g.sendQuery(op, sel, nil)
	default:
		g.cache[sel] = answer
		g.acknowledge(op, "answer")
		g.judge("an answer", samples, sel.selected, op.start, g.writes)
	}
}

// propose has the controller move a metric to a grid of any shape, wider or not, on any other shards.
func (x *widening) propose() {
	metric := x.rng.IntN(len(metrics))
	shape := placement.Shape{Bands: 1 + x.rng.IntN(2), Rows: 1 + x.rng.IntN(2)}
	if shape.Cells() <= 2 && x.chance(0.4) {
		shape.Splits = []placement.Split{placement.SplitOf("state", "huge", 2)}
	}
	sources := x.planner.Route(x.selectors[metric].matchers).Shards
	free := slices.DeleteFunc(x.shards(), func(id cluster.ShardID) bool { return slices.Contains(sources, id) })
	x.rng.Shuffle(len(free), func(i, j int) { free[i], free[j] = free[j], free[i] })
	if x.down || len(free) < shape.Cells() {
		return
	}
	plan, err := widen.PlanOf(x.planner, metrics[metric], shape, free[:shape.Cells()])
	if err != nil {
		x.failf("plan: %v", err)
		return
	}
	plan.Move.Retries = x.retries
	coordinator := plan.Move.Coordinator()
	x.send(x.controller(), x.primary(coordinator), x.appendTo(coordinator, x.stepEntry(plan)), func(reply) {})
}

// reportGrids is a node's heartbeat. The node reports whatever it has applied, even as a stale replica.
func (x *widening) reportGrids(n *node) {
	if n.proc == nil || x.down {
		return
	}
	var grids []*widen.Grid
	for _, s := range n.proc.stores {
		grids = append(grids, x.contents[s].moves.Grids()...)
	}
	x.transmit(n.index, x.controller(), func() {
		x.planner = x.planner.Learn(grids)
		x.directories = append(x.directories, x.planner)
	})
}

package sim

// These are the checks of the five invariants that package widen states.

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
)

type moveID struct {
	metric  string
	version widen.Version
}

// moveRecord is what the checks know of one move.
type moveRecord struct {
	placed      [wideningShards]seriesSet
	coordinator cluster.ShardID
	decisions   []*state // of the coordinator, committed or not
	driver      *driver  // the last that worked on it
	published   bool
	finished    bool
}

func (x *widening) record(metric string, v widen.Version) *moveRecord {
	id := moveID{metric, v}
	if x.records[id] == nil {
		x.records[id] = &moveRecord{}
	}
	return x.records[id]
}

// placed returns the series of a grid's metric that belong on a shard.
func (x *widening) placed(g *widen.Grid, shard cluster.ShardID) seriesSet {
	r := x.record(g.Metric, g.Version)
	if r.placed == [wideningShards]seriesSet{} {
		r.placed = x.newPlacing(slices.Index(metrics[:], g.Metric), g).placed
	}
	return r.placed[shard]
}

// A placing is one version of a metric, as a gateway that knows of no later one would use it.
type placing struct {
	shards []cluster.ShardID
	placed [wideningShards]seriesSet
	pins   [wideningShards][]widen.Pin
}

func (x *widening) newPlacing(metric int, grids ...*widen.Grid) *placing {
	directory := cluster.NewDirectory(x.layout).Learn(grids)
	route := directory.Route(x.selectors[metric].matchers)
	p := &placing{shards: route.Shards}
	for _, shard := range route.Shards {
		for _, pin := range route.Pins(shard) {
			p.pins[shard] = append(p.pins[shard], recode(x.world, pin, widen.ReadPin))
		}
	}
	for id := range seriesID(seriesCount) {
		if id.metric() == metric {
			shard, _ := directory.ShardOf(id.labels())
			p.placed[shard] |= 1 << id
		}
	}
	return p
}

// stepApplied checks invariant 5, as soon as any replica has applied a step.
func (x *widening) stepApplied(shard cluster.ShardID, c *contents, e widen.Entry, effect widen.Effect) {
	if x.story != nil {
		x.story("%12v step %d of %s %v in shard %d at %v: %+v", x.now, e.Step, e.Metric, e.Version, shard, c.log.pos, c.reply.Result)
	}
	x.reach(moment{step: e.Step, applied: true}, shard)
	if e.Step == widen.Decide && c.reply.OK {
		r := x.record(e.Metric, e.Version)
		r.coordinator = shard
		r.decisions = append(r.decisions, c.log)
	}
	if e.Step == widen.Rollback && effect == widen.DropMetric {
		x.count["target rolled back"]++
	}
	for _, g := range c.moves.Grids() {
		r := x.record(g.Metric, g.Version)
		if r.published {
			continue
		}
		if !slices.ContainsFunc(r.decisions, x.ledgers[r.coordinator].acked.holds) && !x.clientsOnly {
			x.failf("a metric was released without a committed Decide")
		}
		r.published = true
		metric := slices.Index(metrics[:], g.Metric)
		x.placings[metric] = append(x.placings[metric], x.newPlacing(metric, g))
	}
	if effect == widen.DropMetric || e.Step == widen.Open {
		x.after(0, func() { x.checkReplicas(slices.Index(metrics[:], e.Metric), x.writes) })
	}
}

// noteCall counts the hard cases that drivers reach.
func (x *widening) noteCall(d *driver, call widen.Call) {
	x.reach(moment{step: call.Entry.Step}, call.Shard)
	r := x.record(call.Move.To.Metric, call.Move.To.Version)
	switch step := call.Entry.Step; {
	case step == widen.Inquire:
		x.count["inquiry by a target"]++
	case step == widen.Cancel && d.shard != call.Shard:
		x.count["cancel by a source"]++
	case step == widen.Finish && !r.finished:
		x.count["finished move"]++
		r.finished = true
		if call.Entry.Try > 0 {
			x.count["move finished after a thaw"]++
		}
	case step == widen.Decide && r.driver != d:
		x.count["move resumed after Decide"]++
		r.driver = d
	case step == widen.Begin && r.driver != d:
		if r.driver != nil {
			x.count["move resumed before Decide"]++
		}
		r.driver = d
	}
}

// writers returns the shards that would take a metric's writes under a placing, by what has been acknowledged.
func (x *widening) writers(metric int, p *placing) (count int) {
	for _, shard := range p.shards {
		moves := x.contents[x.ledgers[shard].acked].moves
		if moves.AdmitDefine(metrics[metric], p.pins[shard]).Verdict == widen.Proceed {
			count++
		}
	}
	return count
}

// checkWriters checks the first half of invariant 1: shards take a metric's writes under at most one version.
func (x *widening) checkWriters() {
	for metric, placings := range x.placings {
		writable := 0
		for _, p := range placings {
			writable += min(1, x.writers(metric, p))
		}
		if writable > 1 && !x.clientsOnly {
			x.failf("two shards take the writes of one series")
		}
	}
}

// checkReplicas checks invariants 2 and 4 for some writes. It stands for every read that a gateway of any age could make now.
func (x *widening) checkReplicas(metric int, writes []*writeOp) {
	if x.clientsOnly {
		return
	}
	for _, shard := range x.shards() {
		var checked []*state
		for _, n := range x.nodes {
			if !n.answers(shard) || slices.Contains(checked, n.proc.stores[shard]) {
				continue
			}
			s := n.proc.stores[shard]
			checked = append(checked, s)
			for _, p := range x.placings[metric] {
				if !slices.Contains(p.shards, shard) {
					continue
				}
				if r := x.lookUp(x.contents[s], x.selectors[metric], p.pins[shard]); r.Verdict == widen.Proceed {
					x.judge("a replica", r.samples, p.placed[shard], x.now+1, writes)
				}
			}
		}
	}
}

// judge compares the samples of a read that began at start with what clients had been told. It checks invariants 2 and 3.
func (x *widening) judge(what string, samples []sample, selected seriesSet, start time.Duration, writes []*writeOp) {
	seen := make([]uint8, len(x.writes))
	for _, s := range samples {
		seen[s.id]++
		if !selected.has(s.series) {
			x.failf("%s has a series that belongs elsewhere", what)
		}
	}
	for _, w := range writes {
		if !selected.has(w.series) {
			continue
		}
		mayBeGone, mustBeGone := x.deleted(w, start)
		owed := w.acknowledged && w.end < start && !mayBeGone
		switch {
		case seen[w.id] > 1:
			x.failf("%s counts a sample twice", what)
		case seen[w.id] == 1 && mustBeGone:
			x.failf("%s has a deleted sample: %+v", what, *w)
		case seen[w.id] == 0 && owed:
			x.failf("%s lacks an acknowledged sample: %+v", what, *w)
		}
	}
}

// deleted lets a failed deletion take effect at any later time, since the simulation has no tickets.
func (x *widening) deleted(w *writeOp, by time.Duration) (may, must bool) {
	for _, d := range x.deletions {
		if !d.covers(w) {
			continue
		}
		if !d.acknowledged || d.end >= w.start {
			may = true
		}
		if d.acknowledged && w.end < d.start && d.end < by {
			must = true
		}
	}
	return may, must
}

// settled reports the second half of invariant 1: no shard has a part in a move, and every series has a shard that takes writes.
func (x *widening) settled() bool {
	for _, l := range x.ledgers {
		if len(x.contents[l.acked].moves.Moves()) > 0 {
			return false
		}
	}
	for metric, placings := range x.placings {
		if last := placings[len(placings)-1]; x.writers(metric, last) != len(last.shards) {
			return false
		}
	}
	return true
}

// checkEnd requires the moves to end with no word from the controller, and then every gateway and a new controller to find the metrics.
func (x *widening) checkEnd() {
	if !x.runUntil(time.Minute, x.settled) {
		x.failf("the moves did not end")
	}
	var ops []*operation
	acknowledged := func() bool { return !slices.ContainsFunc(ops, func(op *operation) bool { return !op.acknowledged }) }
	for id := range seriesID(seriesCount) {
		ops = append(ops, &pick(x.world, x.gateways).write(id, 10*time.Second).operation)
	}
	if !x.runUntil(10*time.Second, acknowledged) {
		x.failf("a series takes no writes after the faults")
	}
	for _, g := range x.gateways {
		for _, sel := range x.selectors {
			ops = append(ops, g.query(sel))
		}
	}
	if !x.runUntil(10*time.Second, acknowledged) {
		x.failf("a query fails after the faults")
	}

	x.planner = cluster.NewDirectory(x.layout)
	for _, n := range x.nodes {
		x.reportGrids(n)
	}
	x.run(100 * ms)
	for metric, placings := range x.placings {
		last := placings[len(placings)-1]
		route := x.planner.Route(x.selectors[metric].matchers)
		if shard := last.shards[0]; !slices.Equal(route.Pins(shard), last.pins[shard]) {
			x.failf("heartbeats do not mend the directory")
		}
	}
}

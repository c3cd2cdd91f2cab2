package sim

// Here the values in the shards' logs stand for writes, deletions and the steps of package widen. This file is the nodes' side:
// what packages store and host are to do.

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/wire"
)

// contents is what a shard holds after one entry, with the reply to that entry. It is immutable.
type contents struct {
	log     *state
	moves   widen.State
	samples []sample
	refs    [seriesCount]uint64 // the index of each series' define, or 0
	fence   uint64              // the index of the last deletion
	deleted [len(metrics)]uint64
	reply   reply
}

type sample struct {
	*writeOp
	index uint64 // of the entry that stored it on this shard
}

// An entry changes a copy of the contents before it.
type entry func(cluster.ShardID, *contents)

type reply struct {
	widen.Result
	widen.Admission
	fenced, unknownRef bool
	fence, ref         uint64

	// The rest is for reads.
	samples   []sample
	pos       cluster.Position
	onlyNewer bool // than the position that the gateway has cached
}

func (x *widening) applied(shard cluster.ShardID, s *state) {
	c := *x.contents[s.prev]
	c.log = s
	c.reply = reply{}
	if e := x.entries[s.value]; e != nil {
		e(shard, &c)
	}
	x.contents[s] = &c
}

func (c *contents) store(ops ...*writeOp) {
	c.samples = slices.Clip(c.samples)
	for _, op := range ops {
		if !slices.ContainsFunc(c.samples, func(s sample) bool { return s.writeOp == op }) {
			c.samples = append(c.samples, sample{op, c.log.pos.Index})
		}
	}
}

func (c *contents) remove(gone func(sample) bool) {
	c.samples = slices.DeleteFunc(slices.Clone(c.samples), gone)
}

func (c *contents) passes(fence uint64) bool {
	c.reply.fenced = fence != c.fence
	c.reply.fence = c.fence
	return !c.reply.fenced
}

// writeEntry defines its series if ref is 0.
func (x *widening) writeEntry(op *writeOp, ref, fence uint64, pins []widen.Pin) entry {
	metric := metrics[op.series.metric()]
	return func(_ cluster.ShardID, c *contents) {
		if !c.passes(fence) {
			return
		}
		switch ref {
		case 0:
			c.reply.Admission = c.moves.AdmitDefine(metric, x.pinsAt(c, pins))
		case c.refs[op.series]:
			c.reply.Verdict = c.moves.AdmitRef(metric)
		default:
			c.reply.unknownRef = true
			return
		}
		if c.reply.Verdict != widen.Proceed {
			return
		}
		if c.refs[op.series] == 0 {
			c.refs[op.series] = c.log.pos.Index
		}
		c.reply.ref = c.refs[op.series]
		c.store(op)
	}
}

func (x *widening) deletionEntry(op *deleteOp, fence uint64, pins []widen.Pin) entry {
	return func(_ cluster.ShardID, c *contents) {
		if !c.passes(fence) {
			return
		}
		c.reply.Admission = c.moves.AdmitDeletion(op.matchers, x.pinsAt(c, pins))
		if c.reply.Verdict != widen.Proceed {
			return
		}
		selected := x.visible(op.selector, c.reply.Admission)
		c.remove(func(s sample) bool { return selected.has(s.series) && op.covers(s.writeOp) })
		c.fence = c.log.pos.Index
		for m := range metrics {
			if selected&seriesOf(m) != 0 {
				c.deleted[m] = c.fence
			}
		}
	}
}

func (x *widening) visible(sel *selector, a widen.Admission) seriesSet {
	selected := sel.selected
	for m, name := range metrics {
		if slices.Contains(a.Hidden, name) && x.bug != showHidden {
			selected &^= seriesOf(m)
		}
	}
	return selected
}

// recode passes a value through its encoding, as a log, a checkpoint or a reply does.
func recode[T interface{ Append([]byte) []byte }](w *world, value T, read func(*wire.Reader) T) T {
	r := wire.NewReader(value.Append(nil))
	decoded := read(r)
	if err := r.Done(); err != nil {
		w.failf("%T: %v", value, err)
		return value
	}
	return decoded
}

func (x *widening) stepEntry(e widen.Entry) entry {
	e = recode(x.world, e, widen.ReadEntry)
	return func(shard cluster.ShardID, c *contents) {
		next, result, effect := c.moves.Apply(c.log.pos, e)
		c.moves = recode(x.world, next, widen.ReadState)
		c.reply.Result = recode(x.world, result, widen.ReadResult)
		switch effect {
		case widen.StoreSamples:
			for r := wire.NewReader(e.Samples); r.Len() > 0; {
				c.store(x.writes[r.Uvarint()])
			}
		case widen.DropMetric, widen.ClearMetric:
			x.drop(c, slices.Index(metrics[:], e.Metric))
		}
		x.stepApplied(shard, c, e, effect)
	}
}

func (x *widening) drop(c *contents, metric int) {
	c.remove(func(s sample) bool { return s.series.metric() == metric })
	for s := range seriesID(seriesCount) {
		if s.metric() == metric && x.bug != keepRefs {
			c.refs[s] = 0
		}
	}
}

// A request runs on a node, which may respond once.
type request func(p *process, respond func(reply))

// send makes one attempt. The request and the reply may each be lost, late or repeated.
func (x *widening) send(from int, to *node, req request, respond func(reply)) {
	x.carry(from, to.index, func() {
		if p := to.proc; p != nil {
			p.enter(func() { req(p, func(r reply) { x.carry(to.index, from, func() { respond(r) }) }) })
		}
	})
}

// carry is transmit, and now and then brings another copy several moves later.
func (x *widening) carry(from, to int, deliver func()) {
	x.transmit(from, to, deliver)
	if x.chance(x.stragglers) {
		x.after(x.between(0, time.Second<<x.rng.IntN(5)), deliver)
	}
}

// primary returns the node that a caller takes for a shard's primary. While there are faults, that may be by an old map.
func (x *widening) primary(shard cluster.ShardID) *node {
	m := x.current()
	if x.chance(x.stragglers) {
		m = x.maps[max(0, len(x.maps)-1-x.rng.IntN(20))]
	}
	if id := m.Shards[shard].View.Primary; id != "" {
		return x.node(id)
	}
	return x.nodes[0]
}

func (x *widening) anyReplica(shard cluster.ShardID) *node {
	return x.node(pick(x.world, x.current().Shards[shard].Replicas))
}

// appendTo responds when the entry has committed.
func (x *widening) appendTo(shard cluster.ShardID, e entry) request {
	return func(p *process, respond func(reply)) {
		c := x.submit(p.node, shard)
		x.entries[c.value] = e
		c.done = func() {
			x.checkWriters()
			respond(x.contents[c.result].reply)
		}
	}
}

// readFrom responds when peers have confirmed the replica's permit. If the shard's log goes on from the cached position
// with no deletion, the reply has only what was stored since.
func (x *widening) readFrom(shard cluster.ShardID, sel *selector, pins []widen.Pin, cached cluster.Position) request {
	return func(p *process, respond func(reply)) {
		if !p.answers(shard) {
			return
		}
		c := x.contents[p.stores[shard]]
		r := x.lookUp(c, sel, pins)
		if since := x.ledgers[shard].states[cached]; since != nil && c.log.holds(since) && c.fence <= cached.Index {
			r.onlyNewer = true
			r.samples = slices.DeleteFunc(r.samples, func(s sample) bool { return s.index <= cached.Index })
		}
		ticket, began := p.permits[shard].Ticket, p.Now()
		p.after(time.Microsecond, func() { p.core.Ask(shard, began, false) })
		p.await(func() bool {
			return p.answers(shard) && p.permits[shard].Ticket == ticket && p.permits[shard].Confirmed(began)
		}, func() { respond(r) })
	}
}

func (x *widening) lookUp(c *contents, sel *selector, pins []widen.Pin) reply {
	r := reply{Admission: c.moves.AdmitRead(sel.matchers, x.pinsAt(c, pins)), pos: c.log.position()}
	if r.Verdict == widen.Missing || r.Verdict == widen.Wait {
		x.failf("a shard of a published grid cannot answer")
	}
	selected := x.visible(sel, r.Admission)
	for _, s := range c.samples {
		if r.Verdict == widen.Proceed && selected.has(s.series) {
			r.samples = append(r.samples, s)
		}
	}
	return r
}

// await runs then once a condition holds, unless that takes over a second.
func (p *process) await(condition func() bool, then func()) {
	var poll func(time.Duration)
	poll = func(next time.Duration) {
		if condition() {
			then()
		} else if next < time.Second {
			p.after(next, func() { poll(2 * next) })
		}
	}
	poll(12 * ms)
}

// driver is a widen.Driver in one life of a node.
type driver struct {
	*widen.Driver
	p       *process
	shard   cluster.ShardID
	dropped bool
}

func (d *driver) alive() bool { return !d.dropped && d.p.proc == d.p }

// tickDrivers gives every primary a driver. A deposed primary is slow to notice.
func (x *widening) tickDrivers() {
	for _, n := range x.nodes {
		p := n.proc
		if p == nil || x.now < n.pausedUntil {
			continue
		}
		for _, shard := range x.shards() {
			d := x.drivers[n.index][shard]
			leads := p.core.Leads(shard)
			if leads && x.chance(0.2) { // No log loses a committed entry here, so these must do no harm.
				for _, e := range x.contents[p.stores[shard]].moves.Adoptions(shard, x.planner) {
					x.send(n.index, n, x.appendTo(shard, x.stepEntry(e)), func(reply) {})
				}
			}
			switch {
			case d != nil && d.alive():
				d.dropped = !leads && x.chance(0.1)
				x.drive(d)
			case leads:
				d = &driver{Driver: widen.NewDriver(shard), p: p, shard: shard}
				x.drivers[n.index][shard] = d
				x.drive(d)
			}
		}
	}
	x.after(100*ms, x.tickDrivers)
}

func (x *widening) drive(d *driver) {
	for _, call := range d.Calls(x.contents[d.p.stores[d.shard]].moves, x.planner, d.p.Now()) {
		x.noteCall(d, call)
		done := func(r reply) {
			d.p.enter(func() {
				d.Done(call, r.Result)
				x.drive(d)
			})
		}
		x.repeat(d.p.index, call.Shard, x.primary, x.plant(call, x.serve(call)), d.alive, done)
		if x.bug == openEarly && call.Entry.Step == widen.Release {
			d.Done(call, widen.Result{})
		}
	}
}

// repeat sends a request until the first reply, while the caller still wants one.
func (x *widening) repeat(from int, shard cluster.ShardID, to func(cluster.ShardID) *node, req request, wanted func() bool, then func(reply)) {
	answered := false
	var attempt func()
	attempt = func() {
		if answered || !wanted() {
			return
		}
		x.send(from, to(shard), req, func(r reply) {
			if !answered && wanted() {
				answered = true
				then(r)
			}
		})
		x.after(400*ms, attempt)
	}
	attempt()
}

func (x *widening) serve(call widen.Call) request {
	switch call.Action {
	case widen.Copy:
		return x.copyFrom(call)
	case widen.Warm:
		return func(p *process, respond func(reply)) {
			warm := reply{Result: widen.Result{OK: !x.chance(x.stragglers / 10), Pending: x.chance(0.1)}}
			p.after(x.between(0, 200*ms), func() { respond(warm) })
		}
	}
	return x.appendTo(call.Shard, x.stepEntry(call.Entry))
}

func (x *widening) copyFrom(call widen.Call) request {
	grid := call.Move.To
	metric := slices.Index(metrics[:], grid.Metric)
	return func(p *process, respond func(reply)) {
		if !p.core.Leads(call.Shard) || !p.answers(call.Shard) {
			return
		}
		c := x.contents[p.stores[call.Shard]]
		snapshot := widen.Snapshot{State: c.moves, Index: c.log.position().Index, Deleted: c.deleted[metric]}
		if x.bug == copyPastDeletion {
			snapshot.Deleted = 0
		}
		before := int64(widen.EndOfTime)
		if x.chance(0.4) {
			before = x.rng.Int64N(int64(x.now))
		}
		load, ok := snapshot.NextLoad(call, before)
		if !ok {
			x.count["copy refused"]++
			respond(reply{})
			return
		}
		wanted := x.placed(grid, call.Target) & seriesOf(metric)
		for _, s := range c.samples {
			if wanted.has(s.series) && load.To.Covers(s.index, s.time) && !load.From.Covers(s.index, s.time) {
				load.Samples = binary.AppendUvarint(load.Samples, uint64(s.id))
			}
		}
		if x.bug == skipLastCopy && load.To.Final {
			load.Samples = nil
		}
		p.await(func() bool {
			committed, _ := p.core.Committed(call.Shard, c.log.position())
			return committed || x.bug == copyFromCutLog
		}, func() { x.send(p.index, x.primary(call.Target), x.appendTo(call.Target, x.stepEntry(load)), respond) })
	}
}

package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
	"harborline.example/tidemark/internal/write/wal"
)

// node is a machine.
type node struct {
	w     *world
	index int
	id    cluster.ID
	rate  float64 // of its clock
	disk  disk
	old   *disk // a backup that someone may restore
	proc  *process

	pausedUntil, slowUntil time.Duration
	perEntry               time.Duration // that applying takes, beyond the usual
	perWork                time.Duration // that a sync takes, likewise
	hungUntil, lateUntil   time.Duration
	fullUntil              time.Duration
	perCopied              time.Duration // that a copy takes for each entry that the node lacks
	perPrepare             time.Duration // that it takes to get ready to lead a shard
	keptRecords            int           // that trimming spares, for peers
	catchUpWindow          uint64        // of its next process, or 0
}

func (n *node) member() cluster.Member {
	mb := cluster.Member{ID: n.id, Role: cluster.Node, State: cluster.Up}
	if n.w.zoned {
		mb.Zone = n.zone()
	}
	return mb
}

// process is one life of a node. It does what package host does.
type process struct {
	*node
	born      time.Duration
	core      *replica.Node
	m         *cluster.Map
	logs      []shardLog
	stores    []*state
	open      []bool
	damaged   []bool
	forfeited []bool // and not copied since
	deferrals []deferral
	permits   []*replica.Permit

	lost, stillUntil time.Duration // how long its clock has stood still, and until when

	preparedAt map[cluster.ShardID]time.Duration

	proposing bool
	reads     []read // that wait to be confirmed
}

// sameTokens is a random source whose first number, from which the tokens come, is the same in every life.
type sameTokens struct {
	rand.Source
	first uint64
}

func (s *sameTokens) Uint64() (u uint64) {
	u, s.first = s.first, 0
	if u != 0 {
		return u
	}
	return s.Source.Uint64()
}

func (n *node) start() {
	if n.proc != nil {
		return
	}
	w, shards := n.w, len(n.disk.checkpoints)
	w.note("start", n.id)
	p := &process{
		node: n, born: w.now, logs: make([]shardLog, shards), stores: slices.Clone(n.disk.checkpoints),
		open: make([]bool, shards), damaged: make([]bool, shards), forfeited: make([]bool, shards), permits: make([]*replica.Permit, shards),
		deferrals:  make([]deferral, shards),
		preparedAt: map[cluster.ShardID]time.Duration{},
	}
	n.proc, n.pausedUntil = p, 0
	var found []replica.Found
	for id := range cluster.ShardID(shards) {
		var f replica.Found
		f, p.logs[id] = n.disk.recover(id)
		if f.Log.Last().Index > 0 {
			found = append(found, f)
			p.bringTo(id, f.Log.At(f.Commit))
		}
	}
	var source rand.Source = rand.NewPCG(w.rng.Uint64(), 0)
	if w.bugs.trustRestarted {
		source = &sameTokens{source, uint64(n.index+1) << 40}
	}
	p.core = replica.New(replica.Config{ID: n.id, Env: p, Rand: rand.New(source), Found: found, Seals: n.disk.seals, CatchUpWindow: n.catchUpWindow})
	m := w.maps[n.disk.mapVersion]
	p.after(0, func() { p.setMap(m) })
	p.after(w.between(0, replica.TickEvery), p.tick)
}

// kill ends the process. With the power goes, perhaps, what was not synced.
func (n *node) kill(power bool) {
	if n.proc == nil {
		return
	}
	n.w.note("kill", n.id, "power", power)
	if len(n.disk.unsynced) > 0 && (n.isFull() || (power && n.w.chance(0.8))) {
		n.w.note("unsynced writes lost", n.id)
	} else {
		n.disk.records = append(n.disk.records, n.disk.unsynced...)
	}
	n.proc, n.disk.unsynced = nil, nil
}

// after runs do in this process, if it is still alive and once it is not paused.
func (p *process) after(d time.Duration, do func()) {
	p.w.after(d, func() { p.enter(do) })
}

func (p *process) enter(do func()) {
	switch w := p.w; {
	case p.proc != p:
	case w.now < p.pausedUntil:
		p.after(p.pausedUntil-w.now, do)
	default:
		do()
		p.core.Flush()
		p.startWork()
		p.startProposal()
		for id := range p.permits {
			p.checkRead(cluster.ShardID(id))
		}
		p.endReads()
	}
}

func (p *process) tick() {
	p.core.Tick()
	p.w.pushMap(p.node)
	if p.w.past != nil {
		p.beat()
	}
	if p.w.chance(0.1) {
		p.checkpoint(cluster.ShardID(p.w.rng.IntN(len(p.stores))))
	}
	if p.w.chance(0.1) {
		p.trim()
	}
	p.discardUnwanted()
	p.redo()
	p.after(time.Duration(float64(replica.TickEvery)/p.rate), p.tick)
}

func (p *process) discardUnwanted() {
	for _, c := range p.core.Outsiders() {
		if c.Unwanted {
			p.ifWhole(c, func(epoch uint32) { p.core.Discard(c.Shard, epoch) })
		}
	}
}

// ifWhole asks the primary whether a shard can do without our copy.
func (p *process) ifWhole(c replica.Outside, do func(epoch uint32)) {
	w, primary := p.w, p.w.node(c.Primary)
	w.transmit(p.index, primary.index, func() {
		if q := primary.proc; q != nil {
			q.enter(func() {
				if epoch, ok := q.core.Whole(c.Shard); ok {
					w.transmit(q.index, p.index, func() { p.enter(func() { do(epoch) }) })
				}
			})
		}
	})
}

func (p *process) setMap(m *cluster.Map) {
	if m.Follows(p.m) {
		p.m = m
		p.core.SetMap(m)
		if !p.isFull() && (p.w.past != nil || p.w.chance(0.7)) {
			p.disk.mapVersion = m.Tag
		}
	}
}

func (p *process) startProposal() {
	if p.proposing || !p.core.HasProposals() {
		return
	}
	w := p.w
	p.proposing = true
	p.after(w.between(ms, 30*ms), func() {
		if proposals := w.witness(p.core.Proposals()); len(proposals) > 0 {
			w.transmit(p.index, w.controller(), func() { w.decide(p.node, proposals) })
		}
		p.after(w.between(20*ms, 200*ms), func() { p.proposing = false })
	})
}

// startWork applies and syncs side by side. It finishes when both are done, but for the tasks that are late or deferred.
func (p *process) startWork() {
	work, w := p.core.TakeWork(), p.w
	if work == nil {
		return
	}
	var records []wal.Record
	for _, t := range work.Tasks {
		if t.Drop {
			w.note("discard", p.id, t.Shard)
			p.forfeited[t.Shard] = false
			p.deferrals[t.Shard] = deferral{}
			p.logs[t.Shard], p.stores[t.Shard], p.open[t.Shard], p.disk.checkpoints[t.Shard] = nil, nil, false, nil
		}
		prev := t.After.Epoch
		for _, e := range t.Entries {
			records = append(records, wal.Record{Shard: t.Shard, Pos: e.Pos, PrevEpoch: prev, Commit: min(t.Commit, e.Pos.Index), Data: e.Data})
			prev = e.Pos.Epoch
		}
	}
	p.disk.unsynced = append(p.disk.unsynced, records...)
	sync := func() {
		p.disk.records, p.disk.unsynced = append(p.disk.records, p.disk.unsynced...), nil
	}
	applyTime, syncTime := w.between(0, 10*ms), w.between(ms, 20*ms)
	applyTime += time.Duration(len(records)) * p.perEntry
	if w.now < p.slowUntil {
		syncTime = w.between(0, p.slowUntil-w.now)
	}
	syncTime += p.perWork + max(0, p.hungUntil-w.now)
	if len(records) > 0 {
		syncTime += max(0, p.fullUntil-w.now)
	}
	finished := p.startLate(work.Tasks)
	p.after(applyTime, func() { p.applyTasks(work.Tasks) })
	if w.bugs.ackBeforeSync {
		p.after(syncTime, sync)
		syncTime, sync = 0, func() {}
	}
	p.after(applyTime, func() {
		p.after(max(0, syncTime-applyTime), func() {
			sync()
			for _, r := range records {
				p.logs[r.Shard] = p.logs[r.Shard].with(r)
			}
			p.fetch(work.Fetches)
			p.core.Finish(work)
			finished()
		})
	})
}

func (p *process) applyTasks(tasks []replica.Task) {
	for i := range tasks {
		t := &tasks[i]
		if t.Late || (t.Drop && len(t.Entries) == 0) {
			continue
		}
		if p.maybeDefer(t) {
			continue
		}
		p.catchUp(t.Shard)
		t.Failed = p.forfeited[t.Shard] || p.deferrals[t.Shard].failed
		p.deferrals[t.Shard].failed = false
		if t.Failed {
			continue
		}
		if p.w.wounded == p.node && p.w.chance(0.02) && p.w.mayBreak() {
			p.w.note("apply failed", p.id, t.Shard)
			t.Failed, p.open[t.Shard] = true, false
			continue
		}
		p.bringTo(t.Shard, t.After)
		for _, e := range t.Entries {
			p.stores[t.Shard] = p.w.apply(t.Shard, p.stores[t.Shard], e.Pos, e.Data)
			if c, ok := e.Client.(*client); ok {
				c.result = p.stores[t.Shard]
			}
		}
	}
}

func (p *process) bringTo(id cluster.ShardID, pos cluster.Position) {
	s := p.stores[id]
	if !p.open[id] || s.position().Index > pos.Index {
		if p.open[id] {
			p.w.note("reload", p.id, id)
		}
		s = p.disk.checkpoints[id]
	}
	for s.position().Index < pos.Index {
		r, ok := p.logs[id].maybeAt(s.position().Index + 1)
		if !ok {
			break
		}
		s = p.w.apply(id, s, r.Pos, r.Data)
	}
	p.stores[id], p.open[id] = s, true
	if s.position() != pos {
		p.w.failf("%s cannot bring shard %d to %v, only to %v", p.id, id, pos, s.position())
	}
}

func (p *process) fetch(fetches []replica.Fetch) {
	budget := 1 + p.w.rng.IntN(100)
	for i := 0; i < len(fetches) && budget > 0; i++ {
		f := &fetches[i]
		for index := f.From; index <= f.To && budget > 0; index, budget = index+1, budget-1 {
			r, ok := p.logs[f.Shard].maybeAt(index)
			if !ok {
				f.Gone = index == f.From
				break
			}
			f.Entries = append(f.Entries, replica.Entry{Pos: r.Pos, Data: r.Data})
		}
	}
}

func (p *process) checkpoint(id cluster.ShardID) {
	s := p.applied(id)
	p.after(p.w.between(0, 500*ms), func() {
		if p.isFull() {
			p.w.note("no room for a checkpoint", p.id, id)
			return
		}
		done, _ := p.core.Committed(id, s.position())
		if (done || p.w.bugs.eagerCheckpoint) && p.open[id] && p.stores[id].holds(s) && s.holds(p.disk.checkpoints[id]) {
			p.disk.checkpoints[id] = s
		}
	})
}

// trim drops the oldest records, up to the first that a checkpoint does not cover.
func (p *process) trim() {
	for len(p.disk.records) > p.keptRecords {
		r := p.disk.records[0]
		log := p.logs[r.Shard]
		if live, ok := log.maybeAt(r.Pos.Index); ok && live.Pos == r.Pos {
			if r.Pos.Index > p.disk.checkpoints[r.Shard].position().Index {
				return
			}
			p.logs[r.Shard] = log[r.Pos.Index+1-log[0].Pos.Index:]
		}
		p.disk.records = p.disk.records[1:]
	}
}

// The rest is replica.Env.

func (p *process) Now() time.Duration {
	return time.Second + time.Duration(float64(max(p.w.now, p.stillUntil)-p.lost-p.born)*p.rate)
}

func (p *process) Send(f *replica.Frame) {
	w, to, b := p.w, p.w.node(f.To), f.Append(nil)
	w.count["frame"]++
	w.count["byte"] += len(b)
	w.count["message"] += len(f.Messages)
	w.queue([2]int{p.index, to.index}, f)
	w.transmit(p.index, to.index, func() {
		if q := to.proc; q != nil {
			q.enter(func() {
				var f replica.Frame
				if err := f.Decode(b); err != nil {
					w.failf("frame: %v", err)
				}
				q.core.Receive(&f)
			})
		}
	})
}

func (p *process) Permit(id cluster.ShardID, permit *replica.Permit) { p.permits[id] = permit }

func (p *process) Resolve(c any, status batch.Status, epoch uint32, _ string) {
	p.w.resolve(c.(*client), status, epoch)
}

// Refresh takes a peer's map, as an agent does that cannot reach the controller.
func (p *process) Refresh() {
	if q := p.w.nodes[p.w.rng.IntN(len(p.w.nodes))].proc; q != nil && q.m != nil && !p.w.noGossip && p.w.chance(0.2) {
		m := q.m
		p.w.transmit(q.index, p.index, func() { p.enter(func() { p.setMap(m) }) })
	}
}

func (p *process) Prepare(id cluster.ShardID) {
	if _, begun := p.preparedAt[id]; !begun {
		p.preparedAt[id] = p.w.now + p.perPrepare
	}
}

func (p *process) Prepared(id cluster.ShardID) bool {
	at, begun := p.preparedAt[id]
	return p.perPrepare == 0 || (begun && p.w.now >= at)
}

func (p *process) Copy(id cluster.ShardID, from cluster.ID) {
	w, source := p.w, p.w.node(from)
	p.deferrals[id].lags = false
	if q := source.proc; q != nil {
		q.checkpoint(id)
	}
	p.after(w.between(ms, time.Second), func() {
		if source.proc == nil || source.proc.permits[id] == nil || w.blocked[[2]int{source.index, p.index}] || w.chance(w.mess) {
			p.core.Copied(id, cluster.Position{}, false)
			return
		}
		s := source.disk.checkpoints[id]
		lacking := s.position().Index - min(s.position().Index, p.stores[id].position().Index)
		p.after(w.between(ms, time.Second)+time.Duration(lacking)*p.perCopied, func() {
			if p.isFull() {
				w.note("no room for a copy", p.id, id)
				p.core.Copied(id, cluster.Position{}, false)
				return
			}
			w.note("copy", p.id, id, s.position())
			p.disk.checkpoints[id], p.stores[id], p.open[id], p.logs[id] = s, s, true, nil
			p.damaged[id], p.forfeited[id] = false, false
			p.deferrals[id] = deferral{}
			p.core.Copied(id, s.position(), true)
		})
	})
}

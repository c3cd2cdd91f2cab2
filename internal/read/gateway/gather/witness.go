package gather

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// A replica that asks its peers to confirm a read adds a round trip to it. So the gateway asks them instead, beside the read: a
// shard's other replicas are its witnesses, and each tells its cluster.Permits. Any reply of theirs serves, if its frame was sent
// after the query began. A node is sent a frame of its own only if the query has no read for it.
//
// No clock decides what counts. Queries are numbered, and a frame speaks for all that had their number when it was sent.

// witnesses is what a Gatherer's queries share of that.
type witnesses struct {
	queries atomic.Uint64 // the last one's number
	// arrived is closed by the next testimony. It is nil while no query waits.
	arrived atomic.Pointer[chan struct{}]
	// pausedUntil follows a failure. Witnesses that disagree or are silent would otherwise have every leaf read twice.
	pausedUntil atomic.Int64
}

// A testimony is the permits that a node had after some queries had begun.
type testimony struct {
	permits *cluster.Permits
	query   uint64 // the last of those
}

// A question is one frame's request for a node's permits.
type question struct {
	to    *peer
	known *cluster.Permits // or nil
	query uint64
}

// question must be called before its frame is sent.
func (w *witnesses) question(to *peer) question {
	q := question{to: to, query: w.queries.Load()}
	if t := to.testimony.Load(); t != nil {
		q.known = t.permits
	}
	return q
}

// hear returns the permits in a reply, and passes them on to the queries that wait.
func (w *witnesses) hear(q question, reply []byte) (*cluster.Permits, error) {
	permits, err := shardapi.PermitsIn(reply, q.known)
	if err != nil {
		return nil, err
	}
	heard := &testimony{permits, q.query}
	for {
		last := q.to.testimony.Load()
		if last != nil && last.query > q.query {
			return permits, nil
		}
		if q.to.testimony.CompareAndSwap(last, heard) {
			break
		}
	}
	if arrived := w.arrived.Swap(nil); arrived != nil {
		close(*arrived)
	}
	return permits, nil
}

func (w *witnesses) nextTestimony() <-chan struct{} {
	for {
		if c := w.arrived.Load(); c != nil {
			return *c
		}
		w.arrived.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// A hearing is one query's use of witnesses.
type hearing struct {
	g      *Gatherer
	query  uint64 // its number, or 0 if it does without witnesses
	began  time.Duration
	called []*peer // that have been sent a frame since
	ends   []func()
}

// A claim is a reply that waits for its witnesses.
type claim struct {
	shard   cluster.ShardID
	from    *peer
	permits *cluster.Permits // that the node had before it read the shard
}

// beginHearing must come before any read is sent.
func (g *Gatherer) beginHearing(m *cluster.Map) hearing {
	now := g.now()
	if m.Level() < level.Grown || int64(now) < g.witnesses.pausedUntil.Load() {
		return hearing{}
	}
	return hearing{g: g, query: g.witnesses.queries.Add(1), began: now}
}

// end cancels the questions that are still open.
func (h *hearing) end() {
	for _, end := range h.ends {
		end()
	}
}

// callFor follows a round's first frames. It asks as few further nodes as will give each of their shards a quorum.
func (h *hearing) callFor(ctx context.Context, calls []*call, p *picker) {
	for _, c := range calls {
		h.called = append(h.called, c.peer)
	}
	short := make([]*route, 0, 16) // the shards that lack witnesses
	for _, c := range calls {
		for _, it := range c.items {
			for k := 0; it.job.witnessed && k < len(it.shards); k++ {
				short = append(short, &p.routes.shards[it.job.shards[it.shards[k]]])
			}
		}
	}
	for {
		short = slices.DeleteFunc(short, func(r *route) bool { return h.hasCalledEnough(r, p.routes) })
		if len(short) == 0 {
			return
		}
		h.call(ctx, h.bestWitness(short, p))
	}
}

func (h *hearing) hasCalledEnough(r *route, routes *routes) bool {
	called := 0
	for _, node := range r.inSync {
		if h.hasCalled(routes.peers[node]) {
			called++
		}
	}
	return called >= min(cluster.Minority(len(r.inSync))+1, len(r.inSync))
}

func (h *hearing) hasCalled(p *peer) bool { return slices.Contains(h.called, p) }

// bestWitness returns a replica of the first shard: one that is well, and then the one that holds most of the others.
func (h *hearing) bestWitness(short []*route, p *picker) *peer {
	var best *peer
	bestStanding, bestCount := gone+1, 0
	replicas := short[0].inSync
	for i := range replicas {
		node := replicas[(uint64(i)+h.query)%uint64(len(replicas))] // Equal nodes take turns.
		if h.hasCalled(p.routes.peers[node]) {
			continue
		}
		count := 0
		for _, r := range short {
			if slices.Contains(r.inSync, node) {
				count++
			}
		}
		s := p.looseStanding(node)
		if s < bestStanding || (s == bestStanding && count > bestCount) {
			best = p.routes.peers[node]
			bestStanding = s
			bestCount = count
		}
	}
	return best
}

// call sends a node a frame for its permits alone.
func (h *hearing) call(ctx context.Context, to *peer) {
	g := h.g
	q := g.witnesses.question(to)
	h.called = append(h.called, to)
	g.frames.Inc()
	sent := g.now()
	timing.Of(ctx).Explain(timing.RoundTiming{Frames: 1})
	cancel := g.cfg.Pool.Start(to.addr, shardapi.PermitsMethod, shardapi.AskForPermits(nil, q.known), nil, func(reply []byte, err error) {
		if err == nil {
			_, err = g.witnesses.hear(q, reply)
		}
		if err != nil {
			to.lostAt.Store(int64(g.now()))
			return
		}
		to.win(sent)
	})
	h.ends = append(h.ends, cancel)
}

// A verdict is what the witnesses have said of a claim so far.
type verdict uint8

const (
	confirmed verdict = iota
	undecided
	refuted // too few of them can still agree
)

func (h *hearing) verdictOn(c claim, routes *routes) verdict {
	lacking := int(c.permits.Of(c.shard).Quorum) - 1 // With no quorum, the replica has asked its peers.
	unheard := 0
	counted := append(make([]string, 0, 8), c.from.addr)
	for _, node := range routes.shards[c.shard].inSync {
		witness := routes.peers[node]
		if slices.Contains(counted, witness.addr) { // An old map can have two members at one address.
			continue
		}
		counted = append(counted, witness.addr)
		t := witness.testimony.Load()
		switch {
		case t == nil || t.query < h.query:
			unheard++
		case c.permits.Agree(t.permits, c.shard):
			lacking--
		}
	}
	switch {
	case lacking <= 0:
		return confirmed
	case lacking > unheard:
		return refuted
	}
	return undecided
}

// confirms waits for the witnesses of some replies, and reports whether those have all that was acknowledged before the query began.
func (h *hearing) confirms(ctx context.Context, claims []claim) bool {
	routes := h.g.currentRoutes()
	isConfirmed := func(c claim) bool { return h.verdictOn(c, routes) == confirmed }
	claims = slices.DeleteFunc(claims, isConfirmed)
	if len(claims) == 0 {
		return true
	}
	defer timing.Of(ctx).Lap(timing.Confirm)
	timer := time.NewTimer(h.began + max(2*h.g.late.typical.get(), leastLate) - h.g.now())
	defer timer.Stop()
	for insisted := false; ; {
		arrived := h.g.witnesses.nextTestimony()
		claims = slices.DeleteFunc(claims, isConfirmed)
		if len(claims) == 0 {
			return true
		}
		if slices.ContainsFunc(claims, func(c claim) bool { return h.verdictOn(c, routes) == refuted }) {
			return h.fail()
		}
		select {
		case <-arrived:
		case <-ctx.Done():
			return false
		case <-timer.C:
			if insisted {
				return h.fail()
			}
			insisted = true
			h.insist(ctx, claims, routes)
			timer.Reset(max(2*h.g.late.get(), minSilence))
		}
	}
}

// insist asks each witness of the claims that has not been heard. Those that had been asked are second choice for a while.
func (h *hearing) insist(ctx context.Context, claims []claim, routes *routes) {
	var unheard []*peer
	for _, c := range claims {
		for _, node := range routes.shards[c.shard].inSync {
			p := routes.peers[node]
			t := p.testimony.Load()
			if (t == nil || t.query < h.query) && !slices.Contains(unheard, p) {
				unheard = append(unheard, p)
			}
		}
	}
	now := h.g.now()
	for _, p := range unheard {
		if h.hasCalled(p) {
			p.lostAt.Store(int64(now))
		}
		h.call(ctx, p)
	}
}

func (h *hearing) fail() bool {
	h.g.witnesses.pausedUntil.Store(int64(h.g.now() + avoidFor))
	return false
}

package gather

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// usualNewsFrames is what a round sends: two replicas of each news shard.
const usualNewsFrames = 4

// A newsRound asks a quorum of each news shard's replicas, and the others if one is late or fails. It fails if that takes too long,
// since its queries can do without.
type newsRound struct {
	g    *Gatherer
	done chan struct{}

	// These are set before done is closed.
	epochs  *hint.Epochs // nil after a failure
	endedAt time.Duration

	mu      sync.Mutex
	logs    [2]newsLog
	began   time.Duration
	timer   *time.Timer
	hedged  bool
	over    bool
	cancels []func()
}

// A newsLog is a round's dealings with one news shard.
type newsLog struct {
	ask     hint.Ask
	tally   hint.Tally
	unasked []*peer // the best first
	awaited []*peer
	heard   bool
}

func (r *newsRound) begin() {
	g := r.g
	now := g.now()
	g.news.noteBegun(r, now)
	p := picker{g: g, now: now}
	p.load()
	var first [2][]*peer
	r.mu.Lock()
	r.began = now
	for i, ask := range g.hints.Ask(p.routes.m.Layout) {
		ask.Age = now - ask.Confirmed
		r.logs[i] = newsLog{ask: ask, unasked: p.newsReplicas(ask.Shard)}
		first[i] = r.logs[i].take(cluster.Minority(len(p.routes.shards[ask.Shard].inSync)) + 1)
	}
	// Reads give the measure. One slow replica is in most rounds, and would make their own median pass it for usual.
	r.timer = time.AfterFunc(max(2*g.late.typical.get(), leastLate), r.tick)
	r.mu.Unlock()
	r.send(first)
}

// newsReplicas orders a shard's replicas by their standing. Among equals it takes turns each second.
func (p *picker) newsReplicas(id cluster.ShardID) []*peer {
	route := &p.routes.shards[id]
	turn := int(p.now/time.Second) % max(len(route.inSync), 1)
	nodes := slices.Concat(route.inSync[turn:], route.inSync[:turn], route.others)
	slices.SortStableFunc(nodes[:len(route.inSync)], func(a, b int) int { return cmp.Compare(p.looseStanding(a), p.looseStanding(b)) })
	peers := make([]*peer, len(nodes))
	for i, node := range nodes {
		peers[i] = p.routes.peers[node]
	}
	return peers
}

// take returns up to so many more replicas to ask.
func (l *newsLog) take(count int) []*peer {
	taken := l.unasked[:min(count, len(l.unasked))]
	l.unasked = l.unasked[len(taken):]
	l.awaited = append(l.awaited, taken...)
	return taken
}

// send must be called with no lock held, since a call may fail at once.
func (r *newsRound) send(peers [2][]*peer) {
	var cancels []func()
	for i, some := range peers {
		if len(some) == 0 {
			continue
		}
		request := r.logs[i].ask.Append(make([]byte, 0, 32))
		for _, p := range some {
			cancels = append(cancels, r.g.cfg.Pool.Start(p.addr, shardapi.NewsMethod, request, nil, func(reply []byte, err error) { r.receive(i, p, reply, err) }))
		}
	}
	r.g.frames.Add(float64(len(cancels)))
	r.mu.Lock()
	r.cancels = append(r.cancels, cancels...)
	r.unlock()
}

// unlock also ends the calls of a round that is over.
func (r *newsRound) unlock() {
	var cancels []func()
	if r.over {
		cancels = r.cancels
		r.cancels = nil
	}
	r.mu.Unlock()
	for _, cancel := range cancels {
		cancel()
	}
}

func (r *newsRound) receive(i int, from *peer, reply []byte, err error) {
	var news shardapi.News
	if err == nil {
		err = news.Decode(reply)
	}
	if err == nil {
		from.record(true, r.g.now())
	} else {
		from.lostAt.Store(int64(r.g.now()))
	}
	r.mu.Lock()
	log := &r.logs[i]
	log.awaited = slices.DeleteFunc(log.awaited, func(p *peer) bool { return p == from })
	if r.over || log.heard {
		r.mu.Unlock()
		return
	}
	if err == nil {
		if !r.hedged {
			from.win(r.began)
		}
		if news.Uptime.TooShortFor(r.g.now() - log.ask.Confirmed) {
			news.Gap = true
		}
		news, log.heard = log.tally.Add(from.addr, news)
	}
	var more [2][]*peer
	switch {
	case log.heard:
		r.g.hints.Hear(log.ask, news, r.began)
		if r.logs[1-i].heard {
			r.g.news.typical.add(r.g.now() - r.began)
			r.endLocked(r.g.hints.Epochs())
		}
	case len(log.awaited)+len(log.unasked) == 0:
		r.endLocked(nil)
	case err != nil || len(log.awaited) == 0:
		more[i] = log.take(len(log.unasked))
	}
	r.unlock()
	if len(more[i]) > 0 {
		r.send(more)
	}
}

// tick first asks all other replicas, and later gives up.
func (r *newsRound) tick() {
	var more [2][]*peer
	now := r.g.now()
	r.mu.Lock()
	switch {
	case r.over:
	case r.hedged:
		r.endLocked(nil)
	default:
		r.hedged = true
		r.timer.Reset(max(2*r.g.late.get(), minSilence))
		for i := range r.logs {
			log := &r.logs[i]
			if log.heard {
				continue
			}
			for _, p := range log.awaited {
				p.lostAt.Store(int64(now))
				r.g.suspect(p, r.began, now)
			}
			more[i] = log.take(len(log.unasked))
		}
	}
	r.unlock()
	r.send(more)
}

func (r *newsRound) endLocked(epochs *hint.Epochs) {
	r.over = true
	r.timer.Stop()
	r.g.news.end(r, epochs)
	r.g.newsRounds.count(epochs != nil)
}

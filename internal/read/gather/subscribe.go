package gather

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/read/shardapi"
)

const (
	// A subscription that no query has used for idleAfter ends.
	idleAfter  = 70 * time.Second
	maxTopics  = 1 << 15
	maxHistory = 256
)

// Subscriptions says which reads of summaries the primaries push to this gateway. The zero value is none.
type Subscriptions struct {
	// Mode is "push", where a write waits until the changed steps are here, or "notice", where it ends the subscription.
	Mode string
	// After is how many reads within a minute start a subscription.
	After int
}

type topicKey struct {
	summary     plan.ID
	leaf        string
	step, phase int64
}

// A topic is a leaf that queries keep asking for at the live edge.
type topic struct {
	counted, used time.Duration
	reads         int
	parts         []*part // one for each primary; nil while there is no subscription
}

// A part is one node's share of a topic.
type part struct {
	topic   *topic
	feed    *feed
	id      uint64
	read    shardapi.Read
	places  []int // of its shards, among the leaf's
	ended   bool
	attests []shardapi.Attest
	pieces  []piece  // in order of time, with no gap
	history []writes // ascending in both fields
}

// A piece is the steps of an encoded table that no later patch has replaced.
type piece struct {
	grid  leaf.Grid
	table []byte
}

// writes bounds the times of the samples written after some positions.
type writes struct {
	after  []shardapi.Attest
	oldest int64
}

// A feed is the session with one node.
type feed struct {
	parts   map[uint64]*part
	poll    shardapi.Poll // the next
	leased  time.Duration
	applied uint64
}

type subscriber struct {
	g *Gatherer

	mu     sync.Mutex
	topics *lru.Cache[topicKey, *topic]
	feeds  map[string]*feed
	lastID uint64

	reads                 *prometheus.CounterVec
	polls, patches, bytes prometheus.Counter
}

func newSubscriber(g *Gatherer) *subscriber {
	if g.cfg.Subscriptions.Mode == "" {
		return nil
	}
	f := promauto.With(g.cfg.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: "tidemark_gather_" + name, Help: help})
	}
	topics, _ := lru.New[topicKey, *topic](maxTopics)
	return &subscriber{
		g: g, topics: topics, feeds: map[string]*feed{},
		polls:   counter("polls_total", "Frames sent to keep up subscriptions."),
		patches: counter("patches_total", "Changed results that nodes pushed."),
		bytes:   counter("pushed_bytes_total", "Size of what nodes pushed."),
		reads: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_gather_subscribed_reads_total", Help: "Reads at the live edge, by whether a subscription answered.",
		}, []string{"result"}),
	}
}

// fromSubscription answers leaf i with no message, if it can.
func (l *leaves) fromSubscription(i int) bool {
	s, rd, state, a := l.g.subscriber, &l.q.Reads[i], &l.reads[i], &l.answers[i]
	if s == nil || a.Summary == nil || state.alone || l.forView || l.q.AttestOnly || rd.Since == nil || rd.Cover.Step == 0 {
		return false
	}
	if lag := time.Now().UnixMilli() - rd.Cover.End(); lag < 0 || lag > 2*rd.Cover.Step || rd.Grid.N >= shardapi.WatchSteps/2 {
		return false
	}
	got := *a
	pieces, result := s.read(l.m, state.leaf, rd, &got)
	s.reads.WithLabelValues(result).Inc()
	if result != "hit" {
		return false
	}
	table := partial.New(state.leaf, rd.Grid)
	for _, p := range pieces {
		steps := partial.New(state.leaf, p.grid)
		if steps.MergeEncoded(p.table) != nil {
			return false
		}
		table.Merge(steps)
	}
	if *a = got; rd.Grid.N > 0 {
		state.table = table
	}
	return true
}

// read fills in a's attestations and returns the pieces of its data, or why there are none.
func (s *subscriber) read(m *cluster.Map, of *leaf.Leaf, rd *Read, a *Answer) (pieces []piece, result string) {
	shards := m.ShardsFor(rd.Leaf.Matchers)
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.g.now()
	t := s.count(topicKey{a.Summary.ID, of.Key(), rd.Cover.Step, leaf.Mod(rd.Cover.Start, rd.Cover.Step)}, now)
	if t.parts == nil || slices.ContainsFunc(t.parts, func(p *part) bool { return p.ended }) {
		if t.reads < s.g.cfg.Subscriptions.After {
			return nil, "cold"
		}
		tail := rd.Cover.Slice(rd.Cover.N-shardapi.WatchSteps/2, rd.Cover.N)
		s.subscribe(t, m, shards, shardapi.Read{Leaf: of, Summary: a.Summary.ID, Grid: tail.Within(rd.Cover.Start, math.MaxInt64)})
		return nil, "none"
	}
	if len(rd.Since) != len(shards) {
		return nil, "history"
	}
	a.Positions = make([]cluster.Position, len(shards))
	for _, p := range t.parts {
		if now >= p.feed.leased || !p.holds(rd) {
			return nil, "behind"
		}
		oldest, known := p.oldestSince(rd.Since)
		if a.Oldest = min(a.Oldest, oldest); !known {
			return nil, "history"
		}
		for k, at := range p.attests {
			a.add(p.feed.applied, at)
			a.Positions[p.places[k]], a.Floor, a.FloorSum = at.Position, max(a.Floor, at.Floor), a.FloorSum+at.Floor/2
		}
		for _, c := range p.pieces {
			if c.grid = c.grid.Within(rd.Grid.Start, rd.Cover.End()); rd.Grid.N > 0 && c.grid.N > 0 && len(c.table) > 0 {
				pieces = append(pieces, c)
			}
		}
	}
	if !a.covers() {
		return nil, "behind"
	}
	return pieces, "hit"
}

func (s *subscriber) count(key topicKey, now time.Duration) *topic {
	t, ok := s.topics.Get(key)
	if !ok {
		t = &topic{counted: now}
		s.topics.Add(key, t)
	}
	if now-t.counted > time.Minute {
		t.counted, t.reads = now, t.reads/2
	}
	t.reads, t.used = t.reads+1, now
	return t
}

func (p *part) holds(rd *Read) bool {
	n := len(p.pieces)
	return n > 0 && p.pieces[n-1].grid.End() >= rd.Cover.End() && (rd.Grid.N == 0 || p.pieces[0].grid.Start <= rd.Grid.Start)
}

// oldestSince is no later than any acknowledged sample written after the positions that can touch the part's steps.
func (p *part) oldestSince(since []cluster.Position) (oldest int64, known bool) {
	reached := func(attests []shardapi.Attest) bool {
		for k, at := range attests {
			if s := since[p.places[k]]; s.Epoch != at.Position.Epoch || s.Index < at.Position.Index {
				return false
			}
		}
		return true
	}
	if reached(p.attests) {
		return math.MaxInt64, true
	}
	for _, w := range slices.Backward(p.history) {
		if reached(w.after) {
			return w.oldest, true
		}
	}
	return 0, false
}

func (p *part) apply(c *shardapi.Patch) {
	if p.attests != nil {
		w := writes{p.attests, math.MaxInt64}
		for _, at := range c.Answer.Shards {
			w.oldest = min(w.oldest, at.Oldest)
		}
		n := len(p.history)
		for ; n > 0 && p.history[n-1].oldest >= w.oldest; n-- {
			w.after = p.history[n-1].after
		}
		p.history = append(p.history[max(n-maxHistory, 0):n], w)
	}
	kept := p.pieces[:0]
	for _, old := range p.pieces {
		if old.grid = old.grid.Within(c.Grid.End()-shardapi.WatchSteps/2*c.Grid.Step, c.Grid.Start-1); old.grid.N > 0 {
			kept = append(kept, old)
		}
	}
	p.attests, p.pieces = c.Answer.Shards, append(kept, piece{c.Grid, slices.Clone(c.Answer.Table)})
}

// subscribe asks each primary for its part, unless it has one that has not ended.
func (s *subscriber) subscribe(t *topic, m *cluster.Map, shards []cluster.ShardID, read shardapi.Read) {
	live := slices.DeleteFunc(t.parts, func(p *part) bool { return p.ended })
	added := map[string]*part{}
	for i, id := range shards {
		if slices.ContainsFunc(live, func(p *part) bool { return slices.Contains(p.places, i) }) {
			continue
		}
		addr := m.Members[m.Shards[id].View.Primary].Address
		if added[addr] == nil {
			s.lastID++
			added[addr] = &part{topic: t, id: s.lastID, read: read}
		}
		p := added[addr]
		p.places, p.read.Shards = append(p.places, i), append(p.read.Shards, shardapi.Ask{ID: id})
	}
	for addr, p := range added {
		if p.feed = s.feeds[addr]; p.feed == nil {
			p.feed = &feed{parts: map[uint64]*part{}, poll: shardapi.Poll{Session: rand.Uint64(), First: true}}
			s.feeds[addr] = p.feed
			go s.follow(addr, p.feed)
		}
		p.feed.parts[p.id], live = p, append(live, p)
		p.feed.poll.Add = append(p.feed.poll.Add, shardapi.Subscription{ID: p.id, Read: p.read})
	}
	t.parts = live
}

// follow polls a node until that fails or nothing is subscribed there.
func (s *subscriber) follow(addr string, f *feed) {
	for more := true; more; {
		s.mu.Lock()
		f.poll.Notice = s.g.cfg.Subscriptions.Mode == "notice"
		req, sent := f.poll.Append(nil), s.g.now()
		f.poll = shardapi.Poll{Session: f.poll.Session}
		s.mu.Unlock()

		var push shardapi.Push
		ctx, cancel := context.WithTimeout(context.Background(), 2*shardapi.WatchLease)
		reply, err := s.g.cfg.Pool.Call(ctx, addr, shardapi.WatchMethod, req)
		if cancel(); err == nil {
			err = push.Decode(reply)
		}
		s.polls.Inc()
		s.patches.Add(float64(len(push.Patches)))
		s.bytes.Add(float64(len(reply)))

		s.mu.Lock()
		// A push with news is acknowledged even by a feed that it leaves empty, since writes wait for that.
		if more = err == nil && f.take(&push, sent) && len(f.parts)+len(push.Ended)+len(push.Patches) > 0; !more {
			for _, p := range f.parts {
				p.ended = true
			}
			delete(s.feeds, addr)
		}
		s.mu.Unlock()
	}
}

// take applies the reply to a poll that was sent at the given time. It reports whether that was well formed.
func (f *feed) take(push *shardapi.Push, sent time.Duration) bool {
	for i := range push.Patches {
		c := &push.Patches[i]
		p := f.parts[c.ID]
		switch {
		case p == nil:
		case c.Grid.N == 0 || len(c.Answer.Shards) != len(p.places):
			return false
		case sent-p.topic.used > idleAfter:
			f.poll.Drop, push.Ended = append(f.poll.Drop, c.ID), append(push.Ended, c.ID)
		default:
			p.apply(c)
		}
	}
	for _, id := range push.Ended {
		if p := f.parts[id]; p != nil {
			p.ended, p.pieces, p.history = true, nil, nil
			delete(f.parts, id)
		}
	}
	f.leased, f.applied = sent+shardapi.WatchLease, push.PlanVersion
	return true
}

package engine

import (
	"context"
	"hash/maphash"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/fault"
)

const (
	// A storm is on for stormLinger after a second with stormRate queries that no summary has answered lately.
	stormRate   = 500
	stormLinger = 5 * time.Second
	// stormOnset is how long a storm may have been building before it was noticed.
	stormOnset = 2 * time.Second
	// A selector shape or a dashboard with at most so many of those queries a second is no part of a storm.
	rareShape     = 10
	calmDashboard = 100
	// waitersPerSlot bounds the queue of a storm's exact reads.
	waitersPerSlot = 32
	// A text stays part of its storm for stormMemory, and at most maxStormQueries such queries run at once. Go has no
	// priorities, so any more would only stand in front of everyone else.
	stormMemory     = 5 * time.Minute
	maxStormQueries = 1024
	// maxDashboards bounds each of the two generations of known dashboards.
	maxDashboards = 1 << 16
)

// stormGate keeps a miss storm from crowding out other queries. The storm's exact reads share a few slots and a short
// queue, and the rest are refused here, before they cost a message. What a summary answers never waits here.
type stormGate struct {
	seed    maphash.Seed
	slots   chan struct{}
	waiting atomic.Int64
	running atomic.Int64
	until   atomic.Int64 // when the storm ends, in milliseconds

	mu         sync.Mutex
	began      time.Time
	second     int64
	now, last  tally
	dashboards [2]map[uint64]time.Time // when each was first seen: lately, and before that
	texts      [1 << 16]uint32         // tags of the texts that were seen during a storm
}

// A tally counts one second's queries, in total and by hash.
type tally struct {
	all    int
	byHash [1 << 12]uint32
}

func newStormGate() *stormGate {
	return &stormGate{
		seed: maphash.MakeSeed(), slots: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4)),
		dashboards: [2]map[uint64]time.Time{{}, {}},
	}
}

func (g *stormGate) raging(now time.Time) bool { return now.UnixMilli() < g.until.Load() }

// keeps reports whether a text that is not cached should be. During a storm it must have been seen before, so that
// texts which never repeat push nothing out.
func (g *stormGate) keeps(text string, now time.Time) bool {
	if !g.raging(now) {
		return true
	}
	h := maphash.String(g.seed, text)
	g.mu.Lock()
	defer g.mu.Unlock()
	// Two slots, so that two texts which take turns do not keep each other out.
	a, b, tag := &g.texts[uint16(h)], &g.texts[uint16(h>>16)], uint32(h>>32)
	seen := *a == tag || *b == tag
	*a, *b = tag, tag
	return seen
}

// observe counts a query, and reports whether it is part of a storm. missing says that no summary has answered it lately.
func (g *stormGate) observe(q *query, dashboard string, missing bool, now time.Time) bool {
	who := maphash.String(g.seed, dashboard)
	g.mu.Lock()
	defer g.mu.Unlock()
	opened := g.firstSeen(who, now)
	if !missing {
		return false
	}
	g.turn(now.Unix())
	ofShape, ofDashboard := g.count(q.shape), g.count(who)
	if g.now.all++; g.now.all >= stormRate {
		if !g.raging(now) {
			g.began = now.Add(-stormOnset)
		}
		g.until.Store(now.Add(stormLinger).UnixMilli())
	}
	established := q.born.Before(g.began) || (dashboard == "" || opened.Before(g.began)) && ofDashboard <= calmDashboard
	inStorm := g.raging(now) && !established && ofShape > rareShape
	if inStorm {
		q.stormed.Store(now.UnixMilli())
	}
	return inStorm
}

// track counts a running query if it came with a storm, and reports false if too many do. The caller must call done.
func (g *stormGate) track(q *query, now time.Time) (done func(), ok bool) {
	if at := q.stormed.Load(); at == 0 || now.UnixMilli()-at > stormMemory.Milliseconds() {
		return func() {}, true
	}
	return func() { g.running.Add(-1) }, g.running.Add(1) <= maxStormQueries
}

func (g *stormGate) firstSeen(dashboard uint64, now time.Time) time.Time {
	t, ok := g.dashboards[0][dashboard]
	if ok {
		return t
	}
	if t, ok = g.dashboards[1][dashboard]; !ok {
		t = now
	}
	if len(g.dashboards[0]) == maxDashboards {
		g.dashboards = [2]map[uint64]time.Time{{}, g.dashboards[0]}
	}
	g.dashboards[0][dashboard] = t
	return t
}

func (g *stormGate) turn(second int64) {
	if second == g.second || second == g.second-1 { // Callers read the clock before they take the lock.
		return
	}
	if g.last = g.now; second != g.second+1 {
		g.last = tally{}
	}
	g.now, g.second = tally{}, second
}

// count adds one for a hash, and returns its rate a second.
func (g *stormGate) count(hash uint64) uint32 {
	i := hash % uint64(len(g.now.byHash))
	g.now.byHash[i]++
	return max(g.now.byHash[i], g.last.byHash[i])
}

var errStorm = fault.Refused("this query is part of a flood of new queries that the cluster cannot keep up with yet")

// enter waits for a slot. Unless it fails, the caller must call leave.
func (g *stormGate) enter(ctx context.Context) error {
	defer g.waiting.Add(-1)
	if g.waiting.Add(1) > int64(waitersPerSlot*cap(g.slots)) {
		return errStorm
	}
	select {
	case g.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *stormGate) leave() { <-g.slots }

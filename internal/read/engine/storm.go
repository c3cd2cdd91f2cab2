package engine

import (
	"context"
	"hash/maphash"
	"math"
	"runtime"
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
	rareShape     = 25
	calmDashboard = 100
	// maxNewTexts a second may enter the caches at first sight during a storm. 400,000 queries a minute bring half as many.
	maxNewTexts = 1000
	// waitersPerSlot bounds the queue of a storm's exact reads.
	waitersPerSlot = 16
	// coldPerSlot bounds those together with the first reads of a summary, which are of the whole range.
	coldPerSlot = 32
	// A text stays part of its storm for stormMemory, and at most maxWarmQueries refreshes of such texts run at once.
	// Go has no priorities, so any more would only stand in front of everyone else.
	stormMemory    = 5 * time.Minute
	maxWarmQueries = 768
)

// stormGate keeps a miss storm from crowding out other queries. The storm's exact reads share a few slots and a short
// queue, and the rest are refused here, before they cost a message. What a summary answers never waits here.
//
// Every query passes it, so it takes no lock. Its tables are by hash, and a collision only misjudges who is in a storm.
type stormGate struct {
	seed         maphash.Seed
	slots        chan struct{}
	waiting      atomic.Int64
	cold, warm   atomic.Int64 // running queries of a storm: those that no summary has answered yet, and the others
	began, until atomic.Int64 // of the latest storm, in milliseconds

	all, newTexts        rate
	ofShape, ofDashboard rates
	dashboards           [1 << 16]atomic.Uint64 // a tag, and the second in which it was first seen
	texts                [1 << 16]atomic.Uint32 // tags of the texts that were seen during a storm
}

// A rate counts events by the second. It holds that second, the count of the one before, and its own count.
type rate struct{ packed atomic.Uint64 }

// rates are found by hash.
type rates [1 << 14]rate

func (r *rates) of(hash uint64) *rate { return &r[hash%uint64(len(r))] }

// add counts one event, and returns the number in this second or in the last, whichever is greater.
func (r *rate) add(now time.Time) int {
	for {
		old := r.packed.Load()
		second, last, count := uint32(old>>32), uint16(old>>16), uint16(old)
		switch at := uint32(now.Unix()); at - second {
		case 0, math.MaxUint32: // Another caller may have read the clock later.
		case 1:
			second, last, count = at, count, 0
		default:
			second, last, count = at, 0, 0
		}
		count = max(count, count+1)
		if r.packed.CompareAndSwap(old, uint64(second)<<32|uint64(last)<<16|uint64(count)) {
			return int(max(last, count))
		}
	}
}

// recent returns what add would, without counting.
func (r *rate) recent(now time.Time) int {
	v := r.packed.Load()
	switch uint32(now.Unix()) - uint32(v>>32) {
	case 0, math.MaxUint32:
		return int(max(uint16(v>>16), uint16(v)))
	case 1:
		return int(uint16(v))
	}
	return 0
}

func newStormGate() *stormGate {
	return &stormGate{seed: maphash.MakeSeed(), slots: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))}
}

func (g *stormGate) raging(now time.Time) bool { return now.UnixMilli() < g.until.Load() }

// keeps reports whether a text that is not cached should be. During a storm it must have been seen before, so that
// texts which never repeat push nothing out, or be a dashboard's with a rare shape. A large site has a storm's rate of
// misses all day.
func (g *stormGate) keeps(req Request, shape uint64, now time.Time) bool {
	if !g.raging(now) || req.Dashboard != "" && g.ofShape.of(shape).recent(now) <= rareShape && g.newTexts.add(now) <= maxNewTexts {
		return true
	}
	h := maphash.String(g.seed, req.Query)
	// Two slots, so that two texts which take turns do not keep each other out.
	a, b, tag := &g.texts[uint16(h)], &g.texts[uint16(h>>16)], uint32(h>>32)
	inA, inB := a.Swap(tag) == tag, b.Swap(tag) == tag
	return inA || inB
}

// observe counts a query, and reports whether it is part of a storm. missing says that no summary has answered it lately.
func (g *stormGate) observe(q *query, dashboard string, missing bool, now time.Time) bool {
	who := maphash.String(g.seed, dashboard)
	opened := g.firstSeen(who, now)
	if !missing {
		return false
	}
	ofShape, ofDashboard := g.ofShape.of(q.shape).add(now), g.ofDashboard.of(who).add(now)
	if g.all.add(now) >= stormRate {
		if !g.raging(now) {
			g.began.Store(now.Add(-stormOnset).UnixMilli())
		}
		g.until.Store(now.Add(stormLinger).UnixMilli())
	}
	began := time.UnixMilli(g.began.Load())
	established := q.born.Before(began) || (dashboard == "" || opened.Before(began)) && ofDashboard <= calmDashboard
	inStorm := g.raging(now) && !established && ofShape > rareShape
	if inStorm {
		q.stormed.Store(now.UnixMilli())
	}
	return inStorm
}

// track counts a running query if it came with a storm, and reports false if too many do. cold says that observe has
// just found it to be part of one. The caller must call done.
func (g *stormGate) track(q *query, cold bool, now time.Time) (done func(), ok bool) {
	running, limit := &g.warm, int64(maxWarmQueries)
	if cold {
		running, limit = &g.cold, int64(coldPerSlot*cap(g.slots))
	} else if !q.cameWithStorm(now) {
		return func() {}, true
	}
	return func() { running.Add(-1) }, running.Add(1) <= limit
}

func (q *query) cameWithStorm(now time.Time) bool {
	at := q.stormed.Load()
	return at != 0 && now.UnixMilli()-at <= stormMemory.Milliseconds()
}

// predates reports whether a text is older than a storm that began lately. It should not wait for the storm's rounds.
func (g *stormGate) predates(q *query, now time.Time) bool {
	began := time.UnixMilli(g.began.Load())
	return q.born.Before(began) && now.Sub(began) < stormMemory
}

// firstSeen remembers a dashboard in one of two slots. During a storm it displaces no other.
func (g *stormGate) firstSeen(dashboard uint64, now time.Time) time.Time {
	slots, tag := [...]*atomic.Uint64{&g.dashboards[uint16(dashboard)], &g.dashboards[uint16(dashboard>>16)]}, dashboard>>32
	for _, slot := range slots {
		if v := slot.Load(); v>>32 == tag {
			return time.Unix(int64(uint32(v)), 0)
		}
	}
	if !g.raging(now) {
		older := slots[0]
		if uint32(slots[1].Load()) < uint32(older.Load()) {
			older = slots[1]
		}
		older.Store(tag<<32 | uint64(uint32(now.Unix())))
	}
	return now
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

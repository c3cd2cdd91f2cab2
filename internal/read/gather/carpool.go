package gather

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/shardapi"
)

const (
	// carpoolWait is the longest that a light read waits for company.
	carpoolWait = 2 * time.Millisecond
	maxRiders   = 16
	// A light read is of a summary, and asks a node for no more shards, steps and series than these.
	lightShards, lightSteps, lightSeries = 4, 32, 500
)

// A carpool merges the light reads that concurrent queries have for one node, since a frame costs a node several times
// what such a read does. A read leaves at once unless another has just left and is not back. Then it waits for that one,
// or for carpoolWait, and all that have waited leave in one frame. The node answers them one after the other.
type carpool struct {
	mu      sync.Mutex
	away    *trip // the last to leave, until it is back
	waiting *trip
}

// A trip is one frame.
type trip struct {
	requests shardapi.Bundle
	riders   []func(reply []byte, err error)
	left     time.Duration
	timer    *time.Timer

	caring atomic.Int32 // riders that have not cancelled
	cancel atomic.Pointer[func()]
}

// ride is Caller.Start for a light read. done may be called even after cancel.
func (g *Gatherer) ride(p *peer, req []byte, done func([]byte, error)) (cancel func()) {
	c := &p.carpool
	c.mu.Lock()
	if c.waiting == nil {
		c.waiting = new(trip)
	}
	t, wait := c.waiting, time.Duration(0)
	t.requests, t.riders = append(t.requests, req), append(t.riders, done)
	t.caring.Add(1)
	if c.away != nil && len(t.riders) < maxRiders {
		wait = c.away.left + carpoolWait - g.now()
	}
	if wait > 0 && t.timer == nil {
		t.timer = time.AfterFunc(wait, func() { g.depart(p, t) })
	}
	c.mu.Unlock()
	if wait <= 0 {
		g.depart(p, t)
	}
	return sync.OnceFunc(func() {
		t.caring.Add(-1)
		t.cancelIfEmpty()
	})
}

func (t *trip) cancelIfEmpty() {
	if cancel := t.cancel.Load(); cancel != nil && t.caring.Load() == 0 {
		(*cancel)()
	}
}

// depart sends t, unless it has left already.
func (g *Gatherer) depart(p *peer, t *trip) {
	c := &p.carpool
	c.mu.Lock()
	if c.waiting != t {
		c.mu.Unlock()
		return
	}
	c.away, c.waiting, t.left = t, nil, g.now()
	c.mu.Unlock()
	if t.timer != nil {
		t.timer.Stop()
	}
	g.frames.Inc()
	method, req := shardapi.ReadMethod, t.requests[0]
	if len(t.riders) > 1 {
		method, req = shardapi.BundleMethod, t.requests.Append(nil)
	}
	cancel := g.cfg.Pool.Start(p.addr, method, req, func(reply []byte, err error) {
		t.arrive(reply, err)
		if next := c.back(t); next != nil {
			g.depart(p, next)
		}
	})
	t.cancel.Store(&cancel)
	t.cancelIfEmpty()
}

// back returns the trip that has waited for t, or nil.
func (c *carpool) back(t *trip) *trip {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.away != t {
		return nil
	}
	c.away = nil
	return c.waiting
}

func (t *trip) arrive(reply []byte, err error) {
	replies := shardapi.Bundle{reply}
	if err == nil && len(t.riders) > 1 {
		if err = replies.Decode(reply); err == nil && len(replies) != len(t.riders) {
			err = fmt.Errorf("%d replies to %d requests", len(replies), len(t.riders))
		}
	}
	for i, done := range t.riders {
		if err != nil {
			done(nil, err)
		} else {
			done(replies[i], nil)
		}
	}
}

func (c *call) light() bool {
	for _, it := range c.items {
		if !it.job.light || len(it.shards) > lightShards {
			return false
		}
	}
	return true
}

// isLight guesses whether a read of a summary is light, from the last one whose selector had the same shape.
func (g *Gatherer) isLight(s *plan.Summary, rd *Read, shards int) bool {
	series, known := g.sizes.Get(summaryShape(s, rd.Leaf))
	return known && rd.Grid.N <= lightSteps && series <= int64(shards)*lightSeries
}

func summaryShape(s *plan.Summary, l *leaf.Leaf) uint64 { return SelectorShape(l) + uint64(s.ID) }

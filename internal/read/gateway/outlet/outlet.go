// Package outlet accounts for answers on their way to clients, which may read slowly or not at all.
//
// An answer holds memory in a Pool until its Client has taken it. While other answers wait for room, a client that has
// stopped reading is cut off. The answer of a slow client steps aside: its memory moves to a separate budget. If that budget
// is full too, the slow client is in the end cut off.
package outlet

import (
	"context"
	"math"
	"sync"
	"time"

	"harborline.example/tidemark/internal/budget"
	"harborline.example/tidemark/internal/tenant"
)

// stalledAfter is how long one part of an answer may take a client, while other answers wait for its room.
const stalledAfter = 2 * time.Second

// slowAfter is how long all its parts may take, once another answer has waited as long, unless it can step aside.
const slowAfter = 10 * time.Second

// A Client is the receiver of one answer.
type Client struct {
	sending context.Context // ends when the answer is no longer held, which may be after the query's timeout
	end     context.CancelFunc

	mu      sync.Mutex
	cutOff  func() // nil once it has ended
	blocked time.Time
	took    time.Duration // over the earlier parts
}

type key struct{}

// Begin returns a context that has a Client. cutOff makes its writes fail, and is never called after End.
func Begin(ctx context.Context, cutOff func()) (context.Context, *Client) {
	c := &Client{cutOff: cutOff}
	c.sending, c.end = context.WithCancel(context.Background())
	return context.WithValue(ctx, key{}, c), c
}

// Of returns the Client of ctx, or nil.
func Of(ctx context.Context) *Client {
	c, _ := ctx.Value(key{}).(*Client)
	return c
}

// End says that the answer has been sent, or never will be.
func (c *Client) End() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cutOff = nil
	c.end()
}

// After calls release once the client has ended, or at once if c is nil.
func (c *Client) After(release func()) {
	if c == nil {
		release()
		return
	}
	context.AfterFunc(c.sending, release)
}

// Write calls write, which sends one part of the answer. c may be nil.
func (c *Client) Write(write func()) {
	if c != nil {
		c.setBlocked(time.Now())
		defer c.setBlocked(time.Time{})
	}
	write()
}

func (c *Client) setBlocked(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since.IsZero() {
		c.took += time.Since(c.blocked)
	}
	c.blocked = since
}

// cutIf cuts off a client that has stalled, or whose parts have taken some time in all. It returns how long the earlier ones took.
func (c *Client) cutIf(took time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if part := time.Since(c.blocked); c.cutOff != nil && !c.blocked.IsZero() && (part >= stalledAfter || c.took+part >= took) {
		c.cutOff()
	}
	return c.took
}

// A Pool bounds the large answers that are being sent. The smaller ones have a quarter more, so that they pass the largest.
// Those of slow clients step aside when another waits, into another budget.
type Pool struct {
	size            int64
	capacity, aside *budget.Pool

	mu   sync.Mutex
	held map[any]*hold
}

type hold struct {
	budget.Hold
	from    *budget.Pool
	clients map[*Client]bool
}

// NewPool returns a Pool of so many bytes. A larger answer takes all of it. Several Pools may have one aside.
func NewPool(parent, aside *budget.Pool, size int64) *Pool {
	capacity := budget.New(parent, budget.Limits{Shared: size, Reserve: size / 4, Small: size / 16})
	return &Pool{size: size, capacity: capacity, aside: aside, held: map[any]*hold{}}
}

func (p *Pool) newHold() *hold { return &hold{from: p.capacity, clients: map[*Client]bool{}} }

// TryHold counts an answer until c ends, or returns false if there is no room. One that several clients get counts once.
func (p *Pool) TryHold(c *Client, answer any, bytes int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[answer] == nil {
		h := p.newHold()
		if !p.capacity.Resize(&h.Hold, min(bytes, p.size)) {
			return false
		}
		p.held[answer] = h
	}
	p.joinLocked(c, answer)
	return true
}

// Hold is TryHold, but waits for room. Meanwhile it cuts off the clients that have stopped reading, and in the end the slow ones that
// have no room to step aside.
func (p *Pool) Hold(ctx context.Context, c *Client, answer any, bytes int64) error {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go p.cutStalled(waiting)
	h := p.newHold()
	owner, _ := tenant.Of(ctx)
	if err := p.capacity.Await(ctx, &h.Hold, owner, min(bytes, p.size)); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[answer] == nil {
		p.held[answer] = h
	} else {
		p.capacity.Release(&h.Hold)
	}
	p.joinLocked(c, answer)
	return nil
}

func (p *Pool) joinLocked(c *Client, answer any) {
	h := p.held[answer]
	if h.clients[c] {
		return
	}
	h.clients[c] = true
	c.After(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(h.clients, c)
		if len(h.clients) == 0 {
			delete(p.held, answer)
			h.from.Release(&h.Hold)
		}
	})
}

func (p *Pool) cutStalled(ctx context.Context) {
	began := time.Now()
	tick := time.NewTicker(stalledAfter / 8)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		p.mu.Lock()
		for _, h := range p.held {
			p.makeWayLocked(h, time.Since(began))
		}
		p.mu.Unlock()
	}
}

func (p *Pool) makeWayLocked(h *hold, waited time.Duration) {
	allowed, took := time.Duration(math.MaxInt64), time.Duration(0)
	if h.from == p.capacity && waited >= slowAfter {
		allowed = slowAfter
	}
	for c := range h.clients {
		took = max(took, c.cutIf(allowed))
	}
	var aside budget.Hold
	if h.from == p.capacity && took >= stalledAfter/2 && p.aside.Resize(&aside, h.Size()) {
		p.capacity.Release(&h.Hold)
		h.Hold = aside
		h.from = p.aside
	}
}

// Package outlet accounts for answers on their way to clients, which may read slowly or not at all.
package outlet

import (
	"context"
	"math"
	"sync"
	"time"

	"harborline.example/tidemark/internal/memory"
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

// CutOff makes the write that is under way fail, if there is one. c may be nil.
func (c *Client) CutOff() {
	if c != nil {
		c.cutIf(0)
	}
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
// Those of slow clients step aside when another waits, into as much room again.
type Pool struct {
	size                   int64
	capacity, spare, aside *memory.Pool

	mu   sync.Mutex
	held map[any]*hold
}

type hold struct {
	from    *memory.Pool
	bytes   int64
	clients map[*Client]func() bool // each with what stops its Release at the end
}

// NewPool returns a Pool within some limits. An answer that is larger than limits.Most takes all of it.
func NewPool(budget *memory.Budget, name string, limits memory.Limits) *Pool {
	return &Pool{
		size: limits.Most, held: map[any]*hold{},
		capacity: budget.Pool(name, limits),
		spare:    budget.Pool(name, memory.Limits{Most: limits.Most / 4, Sure: limits.Sure / 4, Urgent: true}),
		aside:    budget.Pool(name, memory.Existing(limits.Most)),
	}
}

// TryHold counts an answer until c ends, or returns false if there is no room. One that several clients get counts once.
func (p *Pool) TryHold(c *Client, answer any, bytes int64) bool {
	bytes = min(bytes, p.size)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.held[answer] != nil:
	case p.capacity.TryAcquire(bytes):
		p.held[answer] = &hold{p.capacity, bytes, map[*Client]func() bool{}}
	case bytes <= p.size/16 && p.spare.TryAcquire(bytes):
		p.held[answer] = &hold{p.spare, bytes, map[*Client]func() bool{}}
	default:
		return false
	}
	p.joinLocked(c, answer)
	return true
}

// Hold is TryHold, but waits for room. Meanwhile it cuts off the clients that have stopped reading, and in the end the slow ones that
// have no room to step aside.
func (p *Pool) Hold(ctx context.Context, c *Client, answer any, bytes int64) error {
	bytes = min(bytes, p.size)
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go p.cutStalled(waiting)
	if err := p.capacity.Acquire(ctx, bytes); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[answer] == nil {
		p.held[answer] = &hold{p.capacity, bytes, map[*Client]func() bool{}}
	} else {
		p.capacity.Release(bytes)
	}
	p.joinLocked(c, answer)
	return nil
}

func (p *Pool) joinLocked(c *Client, answer any) {
	h := p.held[answer]
	if h.clients[c] == nil {
		h.clients[c] = context.AfterFunc(c.sending, func() { p.Release(c, answer) })
	}
}

// Release ends a client's hold before the client ends, as for one part of a long answer. It does nothing if there is none.
func (p *Pool) Release(c *Client, answer any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := p.held[answer]
	if h == nil || h.clients[c] == nil {
		return
	}
	h.clients[c]()
	delete(h.clients, c)
	if len(h.clients) == 0 {
		delete(p.held, answer)
		h.from.Release(h.bytes)
	}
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
	if h.from == p.capacity && took >= stalledAfter/2 && p.aside.TryAcquire(h.bytes) {
		p.capacity.Release(h.bytes)
		h.from = p.aside
	}
}

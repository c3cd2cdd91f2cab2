package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/budget"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
)

// Nodes take writes in the order of their arrival, and apply even those that have timed out. So a backlog must wait at the gateway,
// where it holds up no other tenant and costs nothing if it is refused. journal/tenants.md has the measurements.
//
// Two windows do that, each like TCP's. One bounds the bytes that a tenant has under way, and the other the new series of all
// tenants. A request that does not fit waits, and is refused if it waits too long.

// A window bounds the work that is on its way to each node, on average. A request counts for no longer than lease, since it may
// be waiting for a failover or a slow disk. So at least size passes in each lease.
type window struct {
	size  int64
	lease time.Duration
}

var (
	// tenantWindow is in bytes as a decoder first asks for them, which is about 400 for a sample.
	tenantWindow = window{size: 2 << 20, lease: 100 * time.Millisecond}
	// seriesWindow is in new series, each of which costs a node as much as dozens of samples. All tenants share it.
	seriesWindow = window{size: 16 << 10, lease: 2 * time.Second}
)

const (
	// A request with under fewSeries new ones for each node is ordinary churn, and waits for no window.
	fewSeries = 16
	// A tenant has a window only if another has written within rivalFor.
	rivalFor = 5 * time.Minute
)

var (
	errOverShare  = fault.Refused("this gateway is overloaded with writes, and this tenant has more than its share of them under way")
	errManySeries = fault.Refused("new series are coming faster than the nodes can take them")
)

// shares has the tenants' windows.
type shares struct {
	shared atomic.Bool // any but the default tenant has written
	nodes  atomic.Pointer[nodeCount]

	mu         sync.Mutex
	of         map[tenant.Scope]*share // for each tenant that has requests in its window or waiting for it
	lastWriter tenant.Scope
	rivalAt    time.Time // when lastWriter last changed
	begun      bool      // lastWriter is set
}

type share struct {
	window *budget.Pool
	bytes  int64 // of the bodies that are in the window or wait for it
}

type nodeCount struct {
	of *cluster.Map
	n  int64
}

// CheckShare refuses the next write of a tenant whose backlog would push other bodies to the disk. It is for before the body is read.
func (w *Writer) CheckShare(scope tenant.Scope) error {
	s := &w.shares
	if !s.shared.Load() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if own := s.of[scope]; own != nil && own.bytes > w.uploadQueue.capacity/2 {
		return errOverShare
	}
	return nil
}

// join counts a request, and returns its tenant's window. It returns nil, and counts nothing, if the tenant has no rival.
func (s *shares) join(scope tenant.Scope, bytes int64) *budget.Pool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun && scope != s.lastWriter {
		s.rivalAt = time.Now()
		s.shared.Store(true)
	}
	s.lastWriter = scope
	s.begun = true
	if time.Since(s.rivalAt) > rivalFor {
		return nil
	}
	if s.of[scope] == nil {
		s.of[scope] = &share{window: budget.New(nil, budget.Limits{Shared: tenantWindow.size})}
	}
	s.of[scope].bytes += bytes
	return s.of[scope].window
}

func (s *shares) leave(scope tenant.Scope, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.of[scope].bytes -= bytes
	if s.of[scope].bytes == 0 {
		delete(s.of, scope)
	}
}

// perNode divides some work among the nodes.
func (w *Writer) perNode(work int64) int64 {
	m, count := w.cfg.Source.Map(), w.shares.nodes.Load()
	if count == nil || count.of != m {
		count = &nodeCount{m, int64(max(m.CountLive(cluster.Node), 1))}
		w.shares.nodes.Store(count)
	}
	return work / count.n
}

// enterTenantWindow waits until the request's tenant may decode and send so many more bytes.
func (r *Request) enterTenantWindow(ctx context.Context, size, body int64) error {
	s, scope := &r.w.shares, r.scope
	if size == 0 || scope == tenant.All { // A restore is no rival of the only tenant.
		return nil
	}
	// A request also holds its last chunk and its connection. The cap keeps a few large bodies from counting as a backlog.
	bytes := min(body+2*chunkBytes, r.w.uploadQueue.capacity/16+1)
	pool := s.join(scope, bytes)
	if pool == nil {
		return nil
	}
	if !r.enter(ctx, tenantWindow, pool, r.w.perNode(size), func() { s.leave(scope, bytes) }) {
		return errOverShare
	}
	return nil
}

// enterSeriesWindow waits until the nodes have time for the request's new series.
func (r *Request) enterSeriesWindow() error {
	if len(r.defines) < fewSeries {
		return nil
	}
	series := r.w.perNode(int64(len(r.defines)))
	if series >= fewSeries && !r.enter(r.w.ctx, seriesWindow, r.w.newSeries, series, func() {}) {
		return errManySeries
	}
	return nil
}

// enter reports whether the request has got into a window in time. It calls left when the request no longer waits or counts.
func (r *Request) enter(ctx context.Context, w window, pool *budget.Pool, work int64, left func()) bool {
	hold := new(budget.Hold)
	work = min(work, w.size)
	if !pool.Resize(hold, work) {
		r.heldBack = true
	}
	if !r.awaitIn(ctx, pool, hold, work) {
		left()
		return false
	}
	leave := func() {
		pool.Release(hold)
		left()
	}
	lease := time.AfterFunc(w.lease, leave)
	r.leases = append(r.leases, func() {
		if lease.Stop() {
			leave()
		}
	})
	return true
}

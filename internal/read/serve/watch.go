package serve

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/rpc"
)

const (
	// pollHold is the longest that a poll waits for news. Two in a row must fit in a lease.
	pollHold = shardapi.WatchLease * 3 / 10
	// heldLease is a lease as the node counts it, with room for clocks that run at different rates.
	heldLease = shardapi.WatchLease * 11 / 10
)

// Watcher keeps gateways' subscriptions to the shards that this node leads.
//
// A write is acknowledged once each session has taken in what it changed, or has lost its lease. A primary does not
// know the sessions of the one before it, so it acknowledges nothing for one lease after an epoch's first commit.
type Watcher struct {
	service *Service
	leading func() map[cluster.ShardID]uint32

	mu       sync.Mutex
	commits  uint64
	sessions map[uint64]*session
	reigns   map[cluster.ShardID]reign
	progress chan struct{} // closed when a session's taken rises
}

type reign struct {
	epoch uint32
	began time.Time
}

type session struct {
	wake chan struct{}

	// Under Watcher.mu. sent and taken count commits.
	expires     time.Time
	sent, taken uint64
	idle        bool // it has no subscription, so no write waits for it

	subs map[uint64]*subscription // belongs to the running poll
}

type subscription struct {
	read   shardapi.Read // Since is as of the last patch, and Grid ends where that did
	epochs []uint32      // nil before the first patch
}

// Watch makes srv take subscriptions. leading returns the epochs of the shards that the node leads under a read lease.
func (s *Service) Watch(srv *rpc.Server, leading func() map[cluster.ShardID]uint32) *Watcher {
	w := &Watcher{
		service: s, leading: leading,
		sessions: map[uint64]*session{}, reigns: map[cluster.ShardID]reign{}, progress: make(chan struct{}),
	}
	srv.Handle(shardapi.WatchMethod, handler((*shardapi.Poll).Decode, w.poll))
	return w
}

// Committed waits until a write that has committed, in these epochs of its shards, may be acknowledged.
func (w *Watcher) Committed(ctx context.Context, epochs map[cluster.ShardID]uint32) error {
	commit, notBefore := w.announce(epochs)
	for {
		until, progress := w.awaited(commit, notBefore)
		wait := time.Until(until)
		if wait <= 0 {
			return nil
		}
		select {
		case <-progress:
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *Watcher) announce(epochs map[cluster.ShardID]uint32) (commit uint64, notBefore time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, epoch := range epochs {
		r, known := w.reigns[id]
		if !known || r.epoch != epoch {
			r = reign{epoch, time.Now()}
			w.reigns[id] = r
		}
		if t := r.began.Add(heldLease); t.After(notBefore) {
			notBefore = t
		}
	}
	w.commits++
	for _, s := range w.sessions {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
	return w.commits, notBefore
}

// awaited returns when the last lease ends of the sessions that have not taken in a commit.
func (w *Watcher) awaited(commit uint64, until time.Time) (time.Time, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(w.sessions, func(_ uint64, s *session) bool { return now.After(s.expires) })
	for _, s := range w.sessions {
		if !s.idle && s.taken < commit && s.expires.After(until) {
			until = s.expires
		}
	}
	return until, w.progress
}

func (w *Watcher) takeLocked(s *session) {
	if s.taken < s.sent {
		s.taken = s.sent
		close(w.progress)
		w.progress = make(chan struct{})
	}
}

func (w *Watcher) renew(p *shardapi.Poll) *session {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, now := w.sessions[p.Session], time.Now()
	if p.First {
		s = &session{wake: make(chan struct{}, 1), sent: w.commits, subs: map[uint64]*subscription{}}
		w.sessions[p.Session] = s
	} else if s == nil || now.After(s.expires) {
		return nil
	}
	s.expires, s.idle = now.Add(heldLease), len(s.subs)+len(p.Add) == 0
	w.takeLocked(s)
	return s
}

func (w *Watcher) poll(ctx context.Context, p *shardapi.Poll) (*shardapi.Push, error) {
	s := w.renew(p)
	if s == nil {
		return nil, fault.Refused("the session's lease has lapsed")
	}
	for _, add := range p.Add {
		if add.Read.Grid.N == 0 || add.Read.Grid.Step == 0 || add.Read.Summary == 0 {
			return nil, fault.Invalid("a subscription needs a summary and a range")
		}
		s.subs[add.ID] = &subscription{read: add.Read}
	}
	for _, id := range p.Drop {
		delete(s.subs, id)
	}
	hold := time.NewTimer(pollHold)
	defer hold.Stop()
	for due := len(p.Add) > 0; ; {
		if !due {
			select {
			case <-s.wake:
			case <-hold.C:
				due = true
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if push, err := w.news(ctx, s, p.Notice); err != nil || due || len(push.Patches)+len(push.Ended) > 0 {
			return push, err
		}
	}
}

// news evaluates what the commits so far and the passing of time have changed.
func (w *Watcher) news(ctx context.Context, s *session, notice bool) (*shardapi.Push, error) {
	w.mu.Lock()
	commits := w.commits
	w.mu.Unlock()
	q, err := w.service.begin(ctx, shardapi.Repeat)
	if err != nil {
		return nil, err
	}
	defer q.end()
	push, leading, now := &shardapi.Push{PlanVersion: q.plan.Version}, w.leading(), time.Now().UnixMilli()
	for id, sub := range s.subs {
		grid, ok := q.changedSteps(sub, leading, now, notice)
		if ok && grid.N > 0 {
			var a shardapi.Answer
			if a, ok = q.patch(sub, grid, leading); ok {
				push.Patches = append(push.Patches, shardapi.Patch{ID: id, Grid: grid, Answer: a})
			}
		}
		if !ok {
			delete(s.subs, id)
			push.Ended = append(push.Ended, id)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if s.sent = commits; len(push.Patches)+len(push.Ended) == 0 {
		w.takeLocked(s)
	}
	return push, nil
}

// changedSteps returns the steps that need a patch, or false if the subscription is over.
func (q *query) changedSteps(sub *subscription, leading map[cluster.ShardID]uint32, now int64, notice bool) (leaf.Grid, bool) {
	had, oldest := sub.read.Grid, int64(math.MaxInt64)
	for i, ask := range sub.read.Shards {
		epoch, leads := leading[ask.ID]
		sh, _, ok := q.cfg.Shards.BeginRead(ask.ID)
		if !leads || !ok || sub.epochs != nil && sub.epochs[i] != epoch {
			return had, false
		}
		t, known := sh.Oldest(sub.read.Leaf.Metric(), ask.Since)
		if oldest = min(oldest, t); !known {
			oldest = math.MinInt64
		}
	}
	if q.plan.Get(sub.read.Summary) == nil || notice && sub.epochs != nil && oldest <= had.End() {
		return had, false
	}
	if sub.epochs == nil {
		return had, true
	}
	if notice {
		return leaf.Grid{}, now < had.End()+had.Step
	}
	window := leaf.Between(had.End()-shardapi.WatchSteps*had.Step, max(had.End(), now), had.Step)
	return window.Within(min(oldest, had.End()+1), math.MaxInt64), true
}

// patch evaluates some steps. A write that comes meanwhile, and touches earlier ones, needs a longer patch.
func (q *query) patch(sub *subscription, grid leaf.Grid, leading map[cluster.ShardID]uint32) (shardapi.Answer, bool) {
	rd := sub.read
	rd.Grid, rd.Cover = grid, grid
	a, err := q.answer(&rd)
	if err != nil || slices.ContainsFunc(a.Shards, func(at shardapi.Attest) bool { return at.Status != shardapi.OK }) {
		return a, false
	}
	first := sub.epochs == nil
	sub.read.Grid, sub.epochs = grid, sub.epochs[:0]
	for i, at := range a.Shards {
		// The old position stays if there is such a write, so that its commit finds it again.
		if first || at.Oldest > grid.Start-grid.Step || grid.N > shardapi.WatchSteps {
			sub.read.Shards[i].Since = at.Position
		}
		sub.epochs = append(sub.epochs, leading[at.ID])
	}
	return a, true
}

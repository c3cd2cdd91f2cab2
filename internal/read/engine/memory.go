package engine

import (
	"context"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/cache"
)

const (
	// pointBytes is the size of a promql.FPoint.
	pointBytes = 16
	// largeTurns is how many large queries work at once, and maxLarge how many may work or wait.
	largeTurns, maxLarge = 2, 256
)

var errCrowded = fault.Refused("large queries are using all of this gateway's memory")

// An account is the memory charged to one query. Only that query's goroutine uses it.
type account struct {
	e           *Engine
	bytes, peak int64
	inTurn      bool // it may use the quarter of the memory that is kept for the queries that have queued
}

func (a *account) limit() int64 { return a.e.cfg.Memory / 4 }

func (a *account) charge(bytes int) error {
	a.bytes += int64(bytes)
	a.peak = max(a.peak, a.bytes)
	all, limit := a.e.inUse.Add(int64(bytes)), a.limit()
	if a.inTurn {
		all -= limit
	}
	switch {
	case a.bytes > limit:
		return fault.Limit("the query needs more than %d MiB on the gateway; aggregate, select fewer series or use a longer step", limit>>20)
	case all > 2*limit && a.bytes > limit/256: // Small queries go on while large ones fill the memory.
		return errCrowded
	}
	return nil
}

func (a *account) release() {
	a.e.inUse.Add(-a.bytes)
	a.bytes, a.peak = 0, 0
}

// largeQueue is where queries wait that did not fit in memory, alone or beside others. They hold none while they wait,
// except for what they have of their answers.
type largeQueue struct {
	turns   chan struct{} // has a token for each slice that is being evaluated
	queries atomic.Int64
	loads   sync.Map // from a cache.Key to a channel that is closed when its load ends
}

// takeTurn waits, first come first served. Unless it fails, the caller must call endTurn.
func (l *largeQueue) takeTurn(ctx context.Context) error {
	select {
	case l.turns <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *largeQueue) endTurn() { <-l.turns }

// load waits until no other query is filling a cache entry, since that will leave little to do. Unless it fails, the
// caller must call done.
func (l *largeQueue) load(ctx context.Context, key cache.Key) (done func(), err error) {
	for mine := make(chan struct{}); ; {
		other, busy := l.loads.LoadOrStore(key, mine)
		if !busy {
			return func() {
				l.loads.Delete(key)
				close(mine)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

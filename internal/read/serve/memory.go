package serve

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/fault"
)

// errNodeFull is inside the refusal of a query that would fit if others were not running.
var errNodeFull = errors.New("the node's memory for queries is in use")

// errTooLarge is inside the error of a query that passes its own limit.
var errTooLarge = errors.New("select fewer series, or use a shorter range or a longer step")

// memory accounts for the results that queries are building.
type memory struct {
	limit int64 // for all queries; one may have half
	used  atomic.Int64

	mu    sync.Mutex
	freed chan struct{} // if not nil, closed when memory is next given back
}

// allowance is what one query holds. Its workers share it.
type allowance struct {
	memory *memory
	used   atomic.Int64
	// urgent is set for summary reads. They may pass the node's limit by a
	// quarter, so that the exact path cannot crowd them out.
	urgent bool
}

// grow records n more bytes, and fails if that passes a limit.
func (a *allowance) grow(n int64) error {
	limit := a.memory.limit
	own, all := a.used.Add(n), a.memory.used.Add(n)
	if own > limit/2 {
		return fault.Limit("the query needs more than %d MiB on one node; %w", limit>>21, errTooLarge)
	}
	switch {
	case a.urgent:
		limit += limit / 4
	case own <= limit/256: // Small reads go on while large ones fill the memory.
		limit += limit / 8
	}
	if n > 0 && all > limit {
		return fault.Refused("%w; retry in a few seconds", errNodeFull)
	}
	return nil
}

// shrink gives back all but keep bytes.
func (a *allowance) shrink(keep int64) {
	m, had := a.memory, a.used.Swap(keep)
	if had == keep {
		return
	}
	m.used.Add(keep - had)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.freed != nil {
		close(m.freed)
		m.freed = nil
	}
}

// awaitRoom returns once a query of the largest size would fit beside the others.
func (a *allowance) awaitRoom(ctx context.Context) error {
	m := a.memory
	for {
		m.mu.Lock()
		if m.freed == nil {
			m.freed = make(chan struct{})
		}
		freed := m.freed
		m.mu.Unlock()
		if m.used.Load()-a.used.Load() <= m.limit/2 {
			return nil
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

package cluster

import (
	"sync"
	"sync/atomic"
)

// A Grid says which shards hold a metric that has moved. Gateways usually learn grids from the map. If a gateway routes by an old
// one, the shard replies with a redirect that has the new grid.

// An Atlas keeps the newest grids that a gateway has seen, in maps or in redirects. So a redirect is needed only once, even
// while no controller is up. The zero value knows none. It is safe for concurrent use.
type Atlas struct {
	mu    sync.Mutex
	state atomic.Pointer[atlasState] // nil until there is a grid
}

type atlasState struct {
	published *Map // the last that Map was given
	known     *Map // the same, with all grids
}

// Map returns a published map with all the grids seen so far. The list of grids stays the very same until one is new.
func (a *Atlas) Map(published *Map) *Map {
	state := a.state.Load()
	switch {
	case published == nil, state == nil && len(published.Grids) == 0:
		return published
	case state != nil && state.published == published:
		return state.known
	}
	return a.Learn(published, nil)
}

// Learn is Map, with the grids of a redirect as well.
func (a *Atlas) Learn(published *Map, grids []*Grid) *Map {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := *published
	if state := a.state.Load(); state != nil {
		known.Grids = state.known.Grids
	}
	known.Grids = known.Directory().Learn(published.Grids).Learn(grids).grids
	a.state.Store(&atlasState{published, &known})
	return &known
}

package node

import "time"

// gaugeTimeout is a small part of the silence after which the controller marks a node down.
const gaugeTimeout = 100 * time.Millisecond

// A gauge is a figure for the heartbeat that takes shards' locks to measure. One shard that is held up for seconds must not make
// the node seem dead, so a late measurement goes on in the background. The zero value is ready. It is for one goroutine.
type gauge[T any] struct {
	last    T
	pending chan T // nil unless a measurement is under way
}

// read returns the result of measure, or an earlier result if that is late. Only one measure runs at a time.
func (g *gauge[T]) read(measure func() T) T {
	if g.pending == nil {
		result := make(chan T, 1)
		g.pending = result
		go func() { result <- measure() }()
	}
	select {
	case g.last = <-g.pending:
		g.pending = nil
	case <-time.After(gaugeTimeout):
	}
	return g.last
}

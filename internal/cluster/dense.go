package cluster

import "harborline.example/tidemark/internal/level"

// denseMemory is the --memory from which a node holds tens of millions of series.
const denseMemory = 12 << 30

// Dense reports whether most nodes among some members are that large. Their work then follows their series, and not their
// messages, so an even load is worth more messages. Nor can a metric that fills such a node be widened in time.
func Dense(members map[ID]Member) bool {
	lead := 0
	for _, mb := range members {
		switch {
		case mb.Role != Node:
		case mb.Memory >= denseMemory:
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// TeamsShareAPrimary reports whether one node leads all the shards of its team, which saves frames and fsyncs. In a dense cluster
// that node would be the busiest by far. 0.5.0 goes by Large alone, and replicas that disagreed would hand a shard back and forth.
func (m *Map) TeamsShareAPrimary() bool {
	return m.Large() && (m.Level() < level.Grown || !Dense(m.Members))
}

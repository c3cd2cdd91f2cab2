package leader

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
)

// Halt stops one push part of the way, so that a test can kill the controller there. The leader that commits the chosen
// version gives it to the gateways and to Nodes nodes, and plans no further. A later leader finishes the push as usual.
type Halt struct {
	// At chooses the version, just before it is committed.
	At    func(plan.Delta) bool
	Nodes int
	// Reached is called once, in a goroutine of its own, when all of those nodes have applied the version.
	Reached func(version uint64)
}

type haltedPush struct {
	version uint64
	nodes   map[cluster.ID]bool
	reached bool
}

// Publishing reports a plan version just before it is committed.
func (l *Leader) Publishing(d plan.Delta) {
	if h := l.cfg.Halt; h != nil && h.At(d) {
		l.halted = &haltedPush{version: d.Version, nodes: map[cluster.ID]bool{}}
	}
}

// offered returns the plan version to give a member, and counts the member if a halted push still has room.
func (l *Leader) offered(s *session) uint64 {
	h, version := l.halted, l.state.Plan().Version
	if h == nil || version != h.version || s.member.Role != cluster.Node {
		return version
	}
	if len(h.nodes) < l.cfg.Halt.Nodes {
		h.nodes[s.member.ID] = true
	}
	if h.nodes[s.member.ID] {
		return version
	}
	return 0
}

func (l *Leader) noteHalted() {
	h := l.halted
	if h == nil || h.reached || len(h.nodes) < l.cfg.Halt.Nodes || l.state.Plan().Version != h.version {
		return
	}
	for id := range h.nodes {
		if s := l.sessions[id]; s == nil || s.applied < h.version {
			return
		}
	}
	h.reached = true
	l.effects.Halted = h.version
}

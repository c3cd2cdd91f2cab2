package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
)

// Halt stops one push part of the way, so that a test can kill the controller there. The leader that commits the chosen
// version gives it to the gateways and to Nodes nodes, and plans no further. A later leader finishes the push as usual.
//
// A node that fetches a newer map from a peer gets the peer's plan with it. So that the push stays where it stopped, the
// leader gives every node the same map, and no later one.
type Halt struct {
	// At chooses the version, just before it is committed.
	At    func(plan.Delta) bool
	Nodes int
	// Divides, if set, names a metric. The warm replicas of its first shard are not among those nodes.
	Divides func(plan.Delta) string
	// Reached is called once, in a goroutine of its own, when those nodes have applied the version and all have the map.
	Reached func(version uint64)
}

type haltedPush struct {
	version uint64
	metric  string      // that it divides, or ""
	state   *feed.State // the first with that version that a member was given, or nil
	nodes   map[cluster.ID]bool
	reached bool
}

// Publishing reports a plan version just before it is committed.
func (l *Leader) Publishing(d plan.Delta) {
	if h := l.cfg.Halt; h != nil && h.At(d) {
		l.halted = &haltedPush{version: d.Version, nodes: map[cluster.ID]bool{}}
		if h.Divides != nil {
			l.halted.metric = h.Divides(d)
		}
	}
}

// pushed returns the state to bring members up to.
func (l *Leader) pushed() *feed.State {
	h := l.halted
	if h == nil || l.state.Plan().Version != h.version {
		return l.state
	}
	if h.state == nil {
		h.state = l.state
	}
	return h.state
}

// offered returns the plan version to give a member, and counts the member if a halted push still has room.
func (l *Leader) offered(s *session) uint64 {
	h, version := l.halted, l.state.Plan().Version
	if h == nil || version != h.version || s.member.Role != cluster.Node {
		return version
	}
	m := l.pushed().Map
	isSpared := h.metric != "" && slices.Contains(m.Shards[m.HomeOf(h.metric)].Warm, s.member.ID)
	if len(h.nodes) < l.cfg.Halt.Nodes && !isSpared {
		h.nodes[s.member.ID] = true
	}
	if h.nodes[s.member.ID] {
		return version
	}
	return 0
}

func (l *Leader) noteHalted(now time.Time) {
	h := l.halted
	if h == nil || h.reached || len(h.nodes) < l.cfg.Halt.Nodes || l.state.Plan().Version != h.version {
		return
	}
	for id := range h.nodes {
		if s := l.sessions[id]; s == nil || s.applied < h.version {
			return
		}
	}
	for _, s := range l.sessions {
		lacksMap := s.have.Map.Version < l.pushed().Map.Version
		if lacksMap && s.member.Role == cluster.Node && s.fresh(now) {
			return
		}
	}
	h.reached = true
	l.effects.Halted = h.version
}

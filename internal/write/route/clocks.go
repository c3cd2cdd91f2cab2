package route

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// In a large cluster, all gateways should reach a primary at the same phase of that primary's clock (phases.go). Each reply says
// when the primary sent it, so the gateway can measure a lag: the clocks' difference plus the time on the network. With a lag of
// 24 ms and phases of 7.8 ms, the gateway sends to that primary three phases later by its own clock.

// clocks translates each primary's phase to this gateway's clock. Machines differ by tens of milliseconds, which would
// otherwise keep the frames of several gateways apart.
type clocks struct {
	plan atomic.Pointer[phasePlan] // nil if it is out of date

	mu    sync.Mutex
	nodes map[cluster.ID]*nodeClock
}

type nodeClock struct {
	// lags has, for the node's last replies, our time of arrival minus the node's time of sending. The smallest lag includes the
	// least queueing, so it is the best estimate.
	lags  [4]time.Duration
	next  int
	shift time.Duration // the lag that the plan uses, in whole phases
}

// phasePlan has the phase, on this gateway's clock, at which each shard's entries leave.
type phasePlan struct {
	m       *cluster.Map
	large   bool
	byShard []uint8
}

// note takes the lag of one reply.
func (c *clocks) note(id cluster.ID, lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.nodes[id]
	if n == nil {
		if c.nodes == nil {
			c.nodes = map[cluster.ID]*nodeClock{}
		}
		n = &nodeClock{lags: [...]time.Duration{lag, lag, lag, lag}}
		c.nodes[id] = n
	}
	n.lags[n.next], n.next = lag, (n.next+1)%len(n.lags)
	if least := slices.Min(n.lags[:]); (least - n.shift).Abs() > phaseLength*3/4 {
		n.shift = least.Round(phaseLength)
		c.plan.Store(nil)
	}
}

func (c *clocks) planFor(m *cluster.Map) *phasePlan {
	if plan := c.plan.Load(); plan != nil && plan.m == m {
		return plan
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	plan := &phasePlan{m, m.Large(), make([]uint8, len(m.Shards))}
	for id := range m.Shards {
		primary := m.Shards[id].View.Primary
		phase := primary.WritePhase()
		if n := c.nodes[primary]; n != nil {
			phase += int(n.shift/phaseLength%cluster.WritePhases) + cluster.WritePhases
		}
		plan.byShard[id] = uint8(phase % cluster.WritePhases)
	}
	c.plan.Store(plan)
	return plan
}

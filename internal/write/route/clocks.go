package route

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// clocks translates each primary's phase to this gateway's clock. Machines differ by tens of milliseconds, which would
// otherwise keep the frames of several gateways apart.
type clocks struct {
	plan atomic.Pointer[phasePlan] // nil if it is out of date

	mu    sync.Mutex
	nodes map[cluster.ID]*nodeClock
}

type nodeClock struct {
	// How much later, by our clock, its last replies came than it says that it sent them. The least has waited the least.
	lags    [4]time.Duration
	next    int
	heardAt time.Time
	shift   time.Duration // the lag that the plan uses, in whole phases
}

// phasePlan is what follows from a map and the clocks.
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
	n.heardAt = time.Now()
	if least := slices.Min(n.lags[:]); (least - n.shift).Abs() > phaseLength*3/4 {
		n.shift = least.Round(phaseLength)
		c.plan.Store(nil)
	}
}

// untilShortTick returns the time to the next instant of a small cluster. Gateways go by the clock of the first node, in the
// order of ids, that has lately answered them.
func (c *clocks) untilShortTick(tick time.Duration, now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	var first cluster.ID
	for id, n := range c.nodes {
		if now.Sub(n.heardAt) < steadyPeriod && (first == "" || id < first) {
			first = id
		}
	}
	if first != "" {
		now = now.Add(-slices.Min(c.nodes[first].lags[:]))
	}
	return tick - now.Sub(now.Truncate(tick))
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

package assign

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// AgreedTime returns a time that at least half of the machines' clocks have reached: the lower median of one reading
// from each machine. With two machines or more, one clock that is ahead cannot raise it above the others.
func AgreedTime(machines []int64) int64 {
	sorted := slices.Sorted(slices.Values(machines))
	return sorted[(len(sorted)-1)/2]
}

// MoveFloor moves m's clock toward the machines' agreed time, and its retention floor with it. elapsed is the monotonic
// time since the clock was last moved. One machine cannot tell a jump from time that passed while it was off, so its
// word moves the clock by elapsed at most; several that agree make up for lost time at twice that rate. A retention of
// zero keeps everything. Neither the clock nor the floor ever goes back.
func MoveFloor(m *cluster.Map, machines []int64, elapsed, retention time.Duration) {
	now := AgreedTime(machines)
	if m.Clock == 0 {
		m.Clock, m.Floor = now, math.MinInt64
	}
	allowed := elapsed.Milliseconds() * int64(min(len(machines), 2))
	m.Clock = max(m.Clock, min(now, m.Clock+allowed))
	if retention > 0 {
		m.Floor = max(m.Floor, m.Clock-retention.Milliseconds())
	}
}

// steadyFor is how long the only machine's clock must run without a jump before it is believed.
const steadyFor = time.Hour

// LoneClock lets a cluster on one machine make up for the time that it was off. The zero value has seen no reading.
type LoneClock struct {
	last   int64
	steady time.Duration
}

// Weigh returns the readings for MoveFloor. A lone one counts as two that agree once it has kept step with the
// monotonic clock for an hour, which leaves that long to correct a wrong date at no cost.
func (c *LoneClock) Weigh(machines []int64, elapsed time.Duration) []int64 {
	if len(machines) != 1 {
		return machines
	}
	drift := machines[0] - c.last - elapsed.Milliseconds()
	if c.last, c.steady = machines[0], c.steady+elapsed; max(drift, -drift) > time.Minute.Milliseconds() {
		c.steady = 0
	}
	if c.steady < steadyFor {
		return machines
	}
	return []int64{c.last, c.last}
}

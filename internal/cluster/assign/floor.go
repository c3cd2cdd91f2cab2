package assign

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// ClocksAgree is how far apart clocks may be that count as showing the same time.
	ClocksAgree = time.Minute
	// ShortLag is what elections and restarts leave the cluster's clock behind by.
	ShortLag = 10 * time.Minute
	// steadyFor is how long clocks must run without a jump before a longer lag is believed. That leaves time to correct
	// a wrong date at no cost.
	steadyFor = time.Hour
	// rewindAfter is the same for clocks that have gone back, since writes wait meanwhile.
	rewindAfter = time.Minute
	// earliestDate is 2026. A clock that shows less has lost its time, and has not been set right.
	earliestDate = 1_767_225_600_000
)

// AgreedTime returns a time that at least half of the machines' clocks have reached: the lower median of one reading
// from each machine. With two machines or more, one clock that is ahead cannot raise it above the others.
func AgreedTime(machines []int64) int64 {
	sorted := slices.Sorted(slices.Values(machines))
	return sorted[(len(sorted)-1)/2]
}

// Readings are what the machines' wall clocks show, in milliseconds.
type Readings struct {
	Machines []int64
	// All says that every machine of the cluster is among them. One that is not may have the only right clock.
	All bool
	// Elapsed is the monotonic time since the last readings.
	Elapsed time.Duration
	// Expiring says that samples have expired, or are about to.
	Expiring bool
	// SendersLag is the most that any sender's timestamps are behind the machines. It may have the only right clock.
	SendersLag time.Duration
}

// Lag is how far m's clock is behind every machine's, as after downtime.
func (r Readings) Lag(m *cluster.Map) time.Duration {
	if len(r.Machines) == 0 || m.Clock == 0 {
		return 0
	}
	return time.Duration(max(slices.Min(r.Machines)-m.Clock, 0)) * time.Millisecond
}

// Timekeeper moves a cluster's clock, and its retention floor with it. Neither goes back once samples may have expired, so in doubt
// both stay behind, which keeps samples for longer. The zero value has seen no reading.
type Timekeeper struct {
	last   int64
	steady time.Duration
}

// rewind starts the clock of a cluster anew that was founded with every clock ahead. Nothing has
// expired yet, so no answer lacks samples without a warning.
func rewind(m *cluster.Map, now int64) {
	if m.Lowering.To > 0 {
		m.Lowering.Due -= m.Clock - now
	}
	m.Clock = now
	m.Founded = now
	m.Floor = math.MinInt64
	m.Doubt = 0
	m.Rewinds = m.Rewinds + 1
}

// MoveFloor starts m's clock at the earliest reading, and then moves it toward the agreed time by what has elapsed. A
// jump looks like time that passed while the cluster was off, so the clock makes up for lost time only as far as every
// machine and every sender vouches for it, and at twice the rate. A retention of zero keeps everything.
func (k *Timekeeper) MoveFloor(m *cluster.Map, r Readings, retention time.Duration) {
	earliest := slices.Min(r.Machines)
	latest := slices.Max(r.Machines)
	elapsed := r.Elapsed.Milliseconds()
	unanimous := latest-earliest <= ClocksAgree.Milliseconds()
	if m.Clock == 0 {
		m.Clock = earliest
		m.Founded = earliest
		m.Floor = math.MinInt64
		if !unanimous {
			m.Doubt = latest - earliest
		}
	}
	drift := earliest - k.last - elapsed
	k.last = earliest
	k.steady = k.steady + r.Elapsed
	if max(drift, -drift) > ClocksAgree.Milliseconds() {
		k.steady = 0
	}
	if r.Expiring || m.Clock-m.Founded >= retention.Milliseconds()/2 {
		m.Founded = 0
	}
	if m.Founded != 0 && m.Floor > latest && earliest >= earliestDate && r.All && unanimous && k.steady >= rewindAfter {
		rewind(m, earliest)
	}
	m.Clock = max(m.Clock, min(AgreedTime(r.Machines), m.Clock+elapsed))
	switch lag := max(earliest-m.Clock, 0); {
	case !r.All:
	case m.Doubt > 0 && unanimous:
		jump := min(lag, m.Doubt)
		m.Clock = m.Clock + jump
		m.Doubt = 0
		if m.Lowering.To > 0 {
			m.Lowering.Due += jump
		}
	case k.steady >= steadyFor, len(r.Machines) > 1 && lag <= ShortLag.Milliseconds():
		vouched := max(lag-r.SendersLag.Milliseconds(), 0)
		m.Clock += min(vouched, elapsed)
	}
	if retention > 0 {
		m.Floor = max(m.Floor, m.Clock-retention.Milliseconds())
	}
}

package route

import (
	"math"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	steadyPeriod = time.Second
	// Traffic is steady from this many requests in a period, and only begins to be if rounds are as rare as this.
	steadyRequests, steadyRounds = 8, 12
	// Rounds of a short tick are never that rare. Traffic then begins to be steady once it has two requests for each tick.
	busyRequests = 2 * int(steadyPeriod/cluster.ShortTick)
)

// steadiness tells requests that arrive at their own pace from those of senders that wait for each reply. The latter
// keep the number in progress at its peak, while that of the former strays by about its square root.
type steadiness struct {
	steady       bool
	hasShortTick bool

	began, changed   time.Time
	active, peak     int
	busy             time.Duration // the sum of all requests' time in this period
	requests, rounds int
}

// add notes that a request has come (1) or gone (-1).
func (s *steadiness) add(n int, now time.Time) {
	if s.active > 0 {
		s.busy += time.Duration(s.active) * now.Sub(s.changed)
	}
	if passed := now.Sub(s.began); passed >= steadyPeriod {
		mean, peak := float64(s.busy)/float64(passed), float64(s.peak)
		often := float64(s.requests)*float64(steadyPeriod) >= steadyRequests*float64(passed)
		mayBegin := s.rounds <= steadyRounds
		if s.hasShortTick {
			mayBegin = s.requests >= busyRequests
		}
		*s = steadiness{
			steady: often && mean < peak-math.Sqrt(peak)/2 && (s.steady || mayBegin),
			began:  now, active: s.active, hasShortTick: s.hasShortTick,
		}
	}
	s.changed, s.active, s.requests = now, s.active+n, s.requests+max(n, 0)
	s.peak = max(s.peak, s.active)
}

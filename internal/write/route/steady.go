package route

import (
	"math"
	"time"
)

const (
	steadyPeriod = time.Second
	// Traffic is steady from this many requests in a period, and only begins to be if rounds are as rare as this.
	steadyRequests, steadyRounds = 8, 12
)

// steadiness finds out whether requests arrive at their own pace, so that holding them for their phases costs no throughput.
// Senders that wait for each reply keep the number of requests in progress at its peak. With independent arrivals, that number
// strays by about its square root. So with a peak of 100, traffic is steady only if the mean is under 95.
type steadiness struct {
	steady bool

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
		*s = steadiness{
			steady: often && mean < peak-math.Sqrt(peak)/2 && (s.steady || s.rounds <= steadyRounds),
			began:  now, active: s.active,
		}
	}
	s.changed, s.active, s.requests = now, s.active+n, s.requests+max(n, 0)
	s.peak = max(s.peak, s.active)
}

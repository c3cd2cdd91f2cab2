package route

import (
	"math"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A sender's queue has one request in flight, so a tick of 250 ms would limit it to four requests a second. A queue that needs
// more falls behind, and the age of its samples shows that. Its requests then get a shorter tick: the further behind, the
// shorter, but no shorter than it takes to catch up at three times the queue's rate. lateness.go exempts senders that are always late.
const (
	// The tick is halved for a request whose newest sample is behindAfter old, and again for each further behindStep.
	// A batch that is on time may be over a second old, since it leaves only when the next scrape has filled it.
	behindAfter, behindStep = 2 * time.Second, 250 * time.Millisecond
	maxHalvings             = 4
	// A tick is short enough if ticksPerSpan of them fit in the time that the request's scrapes span. Three are for the
	// catching up, and the fourth leaves time for the commits.
	ticksPerSpan = 4
	// leastBacklog is the smallest batch that a sender is taken to fill. A sender with a backlog sends full batches.
	leastBacklog = 100
)

// halvings returns how many times to halve the tick for r.
func (p *pacer) halvings(r *Request, tick time.Duration, now time.Time) int {
	commitTime := time.Duration(p.commitTime.Load())
	if r.heldBack { // Its tenant sends one window in a tick, so the tick sets its rate.
		n := 0
		for n < maxHalvings && tick>>n > commitTime {
			n++
		}
		return n
	}
	if len(r.floats)+len(r.histograms) < leastBacklog {
		return 0
	}
	newest, span := r.scrapeTimes()
	behind := now.Sub(time.UnixMilli(newest))
	if behind < behindAfter {
		return 0
	}
	behind -= p.lateness.usual(r.leastKey(), behind, now)
	for n := range maxHalvings {
		needed := behind >= behindAfter+time.Duration(n)*behindStep && (ticksPerSpan*tick>>n).Milliseconds() > span
		if !needed || tick>>n <= commitTime {
			return n
		}
	}
	return maxHalvings
}

// noteCommitLocked adds what a request has waited beyond its tick to commitTime, a moving average. A tick that is shorter than
// commitTime is not halved: the sender would gain little, and nodes that are already slow would get twice the frames.
func (p *pacer) noteCommitLocked(took time.Duration) {
	const weight = 16
	took = min(max(took, 0), 2*cluster.WriteTick) // so that a failover is soon forgotten
	p.commitTime.Add((int64(took) - p.commitTime.Load()) / weight)
}

// scrapeTimes returns the time of r's newest sample, and how much later that is than the newest in r's first eighth. Older
// samples say nothing about a sender's pace, since exporters such as cAdvisor give their own times.
func (r *Request) scrapeTimes() (newest, span int64) {
	n, timeOf := len(r.floats), func(i int) int64 { return r.floats[i].t }
	if len(r.histograms) > n {
		n, timeOf = len(r.histograms), func(i int) int64 { return r.histograms[i].t }
	}
	const probes = 64
	newest = timeOf(n - 1)
	first := int64(math.MinInt64)
	for i := range probes {
		t := timeOf(i * n / probes)
		newest = max(newest, t)
		if i < probes/8 {
			first = max(first, t)
		}
	}
	return newest, newest - first
}

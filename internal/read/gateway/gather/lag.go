package gather

import (
	"sync/atomic"
	"time"
)

const (
	// One reply counts for at most mostLag, and moves the average by one part in lagGain. So a single stall means little.
	mostLag = 20 * time.Millisecond
	lagGain = 32
	// Differences far below usualLag are noise.
	usualLag = 2 * time.Millisecond
	// A node's lag counts for half once it has had no call for lagHalfLife, so that it is tried again.
	lagHalfLife = 2 * time.Second
	// The quickest round trip rises by pathDrift with each reply, in case the path has become longer.
	pathDrift = 5 * time.Microsecond
	// A reply over mostLagBytes also waits for the link.
	mostLagBytes = 64 << 10
)

// A lag follows how long calls to one node wait, beyond its work on them and the network's quickest round trip. It shows what the
// node's own CPU cannot: that other processes have the cores of its machine. Racing updates may lose one, which does no harm.
type lag struct {
	quickest, mean, at atomic.Int64
}

// add takes the time that a call took, less the node's work.
func (l *lag) add(wait, now time.Duration) {
	quickest := min(wait, time.Duration(l.quickest.Load())+pathDrift)
	if l.at.Load() == 0 {
		quickest = wait
	}
	mean := time.Duration(l.mean.Load())
	mean += (min(wait-quickest, mostLag) - mean) / lagGain
	l.quickest.Store(int64(quickest))
	l.mean.Store(int64(mean))
	l.at.Store(int64(now))
}

func (l *lag) get(now time.Duration) time.Duration {
	age := max(now-time.Duration(l.at.Load()), 0)
	return time.Duration(l.mean.Load()) >> (age / lagHalfLife)
}

// share is a factor of a node's weight for the reads that any holder can answer. It falls smoothly, so gateways do not all move at once.
func (l *lag) share(now time.Duration) float64 {
	x := float64(usualLag) / float64(usualLag+l.get(now))
	return x * x * x
}

// isWorthLeaving reports whether a sticky read should go to the replica that stands by. Each seed has a margin of its own, so a
// node's expressions leave one by one.
func isWorthLeaving(own, other time.Duration, seed uint64) bool {
	const margins = 16
	return own > 2*other+usualLag+2*usualLag*time.Duration(seed%margins)/margins
}

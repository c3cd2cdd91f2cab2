package sched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const mib, paceEvery = 1 << 20, 100 * ms

// bottleneck is a disk or a link, in which writes queue behind the bytes of copies.
type bottleneck struct {
	pace    *Pace
	writes  Latency
	now     time.Time
	perSec  float64
	usual   time.Duration
	backlog float64
}

func newBottleneck(perSec float64) *bottleneck {
	b := &bottleneck{now: time.Unix(0, 0), perSec: perSec, usual: 4 * time.Millisecond}
	b.start()
	b.run(10*time.Second, false)
	return b
}

func (b *bottleneck) start() {
	b.pace = NewPace(PaceConfig{First: 64 * mib, Least: 8 * mib, Burst: mib, Every: paceEvery, Watches: []*Latency{new(Latency), &b.writes}}, b.now)
}

// run returns the mean rate of copying, and the mean time of a write.
func (b *bottleneck) run(length time.Duration, copying bool) (perSec float64, write time.Duration) {
	steps := length / paceEvery
	for range steps {
		if copying {
			b.backlog += b.pace.Rate() * paceEvery.Seconds()
		}
		carried := min(b.backlog, b.perSec*paceEvery.Seconds())
		b.backlog = min(b.backlog-carried, 16*mib)
		took := b.usual + time.Duration(b.backlog/b.perSec*float64(time.Second))
		b.pace.passed.Add(int64(carried))
		b.writes.Observe(took)
		b.now = b.now.Add(paceEvery)
		b.pace.Judge(b.now)
		perSec += carried / length.Seconds()
		write += took / steps
	}
	return perSec, write
}

func TestCopiesTakeMostOfWhatWritesLeave(t *testing.T) {
	for _, capacity := range []float64{24 * mib, 120 * mib, 2000 * mib} {
		b := newBottleneck(capacity)
		b.run(10*time.Second, true)
		rate, write := b.run(10*time.Minute, true)
		require.Greater(t, rate, 0.7*capacity)
		require.Less(t, write, 3*b.usual)
	}
}

func TestCopiesRecoverWhenWritesAreSlowForAnotherReason(t *testing.T) {
	b := newBottleneck(500 * mib)
	b.usual *= 10
	b.run(time.Minute, true)
	rate, _ := b.run(time.Minute, true)
	require.Greater(t, rate, 0.7*b.perSec)
}

func TestASlowFirstWriteIsNotTakenForUsual(t *testing.T) {
	b := &bottleneck{now: time.Unix(0, 0), perSec: 48 * mib, usual: 2 * time.Second} // as while the peers start
	b.start()
	b.run(paceEvery, false)
	b.usual = 4 * time.Millisecond
	b.run(5*paceEvery, false)
	b.run(2*time.Second, true)
	_, write := b.run(10*time.Second, true)
	require.Less(t, write, 3*b.usual)
}

package ruler

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// clockTolerance is how far the clock may be from the median before it is set.
	clockTolerance = 250 * time.Millisecond
	// clockSlack is how far a saved time may be ahead, in milliseconds. Beyond that, every clock was wrong when it was saved.
	clockSlack = 60_000
)

// clock is the median of this gateway's clock and some nodes'. A gateway that trusted its own could evaluate the future,
// find no samples there, and resolve every alert. Between readings the clock is monotonic, so no jump of the wall clock moves it.
type clock struct {
	wall   func() time.Time
	anchor atomic.Pointer[clockAnchor]
}

type clockAnchor struct {
	local   time.Time // for its monotonic reading
	cluster time.Time
	checked bool // against at least one node
}

func newClock(wall func() time.Time) *clock {
	c := &clock{wall: wall}
	c.anchor.Store(&clockAnchor{local: time.Now(), cluster: wall().Round(0)})
	return c
}

func (c *clock) now() time.Time {
	a := c.anchor.Load()
	return a.cluster.Add(time.Since(a.local))
}

func (c *clock) checked() bool { return c.anchor.Load().checked }

// set takes what some nodes' clocks show now. Of two medians it takes the one nearer to its own time.
func (c *clock) set(nodes []time.Time) {
	if len(nodes) == 0 {
		return
	}
	now := c.now()
	offsets := []time.Duration{c.wall().Round(0).Sub(now)}
	for _, t := range nodes {
		offsets = append(offsets, t.Sub(now))
	}
	slices.Sort(offsets)
	offset, other := offsets[len(offsets)/2], offsets[(len(offsets)-1)/2]
	if other.Abs() < offset.Abs() {
		offset = other
	}
	if offset.Abs() < clockTolerance {
		offset = 0
	}
	a := c.anchor.Load()
	c.anchor.Store(&clockAnchor{local: a.local, cluster: a.cluster.Add(offset), checked: true})
}

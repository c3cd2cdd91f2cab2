package route

import (
	"sync/atomic"
	"time"
)

// mapClock carries the map's clock on between the map's updates, by the time that has passed here since a reading was
// first seen. Like the map's own, it is never ahead of the machines' clocks.
type mapClock struct{ seen atomic.Pointer[clockReading] }

type clockReading struct {
	millis int64
	at     time.Time
}

// atLeast returns a time that has certainly come, given the newest map's clock, which is 0 until it has been set.
func (c *mapClock) atLeast(millis int64) int64 {
	if millis == 0 {
		return 0
	}
	if seen := c.seen.Load(); seen != nil && seen.millis >= millis {
		return seen.millis + time.Since(seen.at).Milliseconds()
	}
	c.seen.Store(&clockReading{millis, time.Now()})
	return millis
}

package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// leastSkew is far above the delay of a heartbeat, and within what the windows of summaries allow for.
const leastSkew = 30 * time.Second

// nodesClock is the median of the nodes' wall clocks. The windows of summaries move with those, so whoever plans or picks one
// must go by them too.
type nodesClock struct {
	reading int64
	at      time.Time // zero until a node has been heard
}

func (l *Leader) readNodesClock(now time.Time) {
	var readings []int64
	for _, s := range l.sessions {
		if s.member.Role == cluster.Node && s.fresh(now) {
			readings = append(readings, s.clock+now.Sub(s.heard).Milliseconds())
		}
	}
	slices.Sort(readings)
	if len(readings) > 0 {
		l.nodesClock = nodesClock{readings[len(readings)/2], now}
	}
}

// skew returns how far it is ahead of a clock that showed reading at a time, or 0 if they about agree.
func (c nodesClock) skew(reading int64, at time.Time) time.Duration {
	if d := time.Duration(c.reading-reading)*time.Millisecond + at.Sub(c.at); !c.at.IsZero() && d.Abs() >= leastSkew {
		return d
	}
	return 0
}

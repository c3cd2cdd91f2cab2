package leader

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/clock"
)

// leastSkew is far above the delay of a heartbeat, and within what the windows of summaries allow for.
const leastSkew = 30 * time.Second

// nodesClock is the time that the nodes agree on. The windows of summaries move with their clocks, so whoever plans or picks one
// must go by it too.
type nodesClock struct{ clock.Clock }

func (l *Leader) readNodesClock(now time.Time) {
	if l.state.Map == nil {
		return
	}
	var readings []clock.Reading
	for _, node := range l.state.Map.WithRole(cluster.Node) {
		r := clock.Reading{Node: node}
		if s := l.sessions[node.ID]; s != nil && s.fresh(now) {
			r.Time = time.UnixMilli(s.clock).Add(now.Sub(s.heard))
		}
		readings = append(readings, r)
	}
	l.nodesClock.Clock = l.nodesClock.Follow(now, now, readings)
}

// skew returns how far it is ahead of a clock that showed reading at a time, or 0 if they about agree.
func (c nodesClock) skew(reading int64, at time.Time) time.Duration {
	if d := c.At(at).Sub(time.UnixMilli(reading)); c.IsAgreed() && d.Abs() >= leastSkew {
		return d
	}
	return 0
}

// correct returns the nodes' time when this controller's clock shows now.
func (c nodesClock) correct(now time.Time) time.Time { return now.Add(c.skew(now.UnixMilli(), now)) }

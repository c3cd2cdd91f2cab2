package ruler

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/schedule"
)

// If one shard takes no writes, a Prometheus keeps retrying the same request, and its samples for all other shards are held up
// too. A rule that ran then would record a dip, or resolve an alert that still holds. So each gateway probes the shards that have
// held up its writes, and tells the others if it is stuck. While any is, no uptime beat is written (follow.go).

// stuckAfter is how long a gateway may go without a successful probe before it counts as stuck.
const stuckAfter = time.Second

// writeHealth says whether all shards take writes. Times are readings of Ruler.elapsed.
type writeHealth struct {
	probedAt       atomic.Int64 // the end of the last successful probe
	peerStuckUntil atomic.Int64
}

func (r *Ruler) keepProbing(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(schedule.Tick)) {
		if !r.wanted.Load() || r.cfg.Cluster.ProbeWrites(time.Now().Add(saveTimeout)) == nil {
			r.writes.probedAt.Store(int64(r.elapsed()))
		}
	}
}

// stuck reports whether some shard takes no writes from this gateway.
func (r *Ruler) stuck() bool {
	return r.elapsed()-time.Duration(r.writes.probedAt.Load()) > stuckAfter
}

// noteStuck believes only a Synced gateway, since any other may be cut off by itself.
func (r *Ruler) noteStuck(reply PeerReply) {
	if reply.Stuck && reply.Standing == schedule.Synced {
		r.writes.peerStuckUntil.Store(int64(r.elapsed() + 2*schedule.Tick))
	}
}

func (r *Ruler) anyStuck() bool {
	return r.stuck() || r.elapsed() < time.Duration(r.writes.peerStuckUntil.Load())
}

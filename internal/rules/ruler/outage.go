package ruler

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/schedule"
)

// stuckAfter is how long a gateway may go without a successful probe before it counts as stuck.
const stuckAfter = time.Second

// writeHealth says whether all shards take writes. One that takes none stops every sender that has a series there, so it is an
// outage for all rules. Times are readings of Ruler.elapsed.
//
// A gateway that has heard of no trouble knows nothing, since no sender may be using it. So an outage ends only once some gateway
// has written to every shard.
type writeHealth struct {
	probedAt       atomic.Int64 // the end of the last successful probe
	provenUntil    atomic.Int64 // how long the last successful probe of every shard counts
	peerStuckUntil atomic.Int64
	// doubtUntil is set by a peer that is stuck and lacks some shards. The fault may be its own.
	doubtUntil atomic.Int64
}

func (r *Ruler) keepProbing(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(schedule.Tick)) {
		if !r.wanted.Load() || r.probe() == nil {
			r.writes.probedAt.Store(int64(r.elapsed()))
		}
	}
}

// probe asks every shard while there is a doubt, and otherwise only those that have held up a write.
func (r *Ruler) probe() error {
	if err := r.cfg.Cluster.ProbeWrites(time.Now().Add(saveTimeout)); err != nil {
		return err
	}
	proofLeft := time.Duration(r.writes.provenUntil.Load()) - r.elapsed()
	if !r.needsProof() || proofLeft > stuckAfter {
		return nil
	}
	if err := r.cfg.Cluster.ProbeAllShards(time.Now().Add(saveTimeout)); err != nil {
		return err
	}
	r.writes.provenUntil.Store(int64(r.elapsed() + 2*stuckAfter))
	return nil
}

func (r *Ruler) needsProof() bool {
	uptime, _ := r.savedUptime()
	isNew := r.writes.provenUntil.Load() == 0
	return isNew || r.isBefore(&r.writes.doubtUntil) || uptime.Down(r.Now().UnixMilli())
}

// takesWrites reports whether this gateway can vouch that all shards take writes.
func (r *Ruler) takesWrites() bool {
	if r.anyStuck() || !r.greeted.Load() {
		return false
	}
	return !r.needsProof() || r.isBefore(&r.writes.provenUntil)
}

// stuck reports whether some shard takes no writes from this gateway.
func (r *Ruler) stuck() bool {
	return r.elapsed()-time.Duration(r.writes.probedAt.Load()) > stuckAfter
}

// noteStuck takes a peer that holds up senders for an outage, even if the fault is its own: they may have no other gateway.
// Otherwise it believes only a Synced gateway that is in service, since any other may be cut off by itself.
func (r *Ruler) noteStuck(reply PeerReply) {
	until := int64(r.elapsed() + 2*schedule.Tick)
	switch {
	case reply.Holding:
		r.writes.peerStuckUntil.Store(until)
	case !reply.Stuck || reply.Standing != schedule.Synced:
	case reply.Reach.Hampered:
		r.writes.doubtUntil.Store(until)
	default:
		r.writes.peerStuckUntil.Store(until)
	}
}

func (r *Ruler) anyStuck() bool { return r.stuck() || r.isBefore(&r.writes.peerStuckUntil) }

func (r *Ruler) isBefore(t *atomic.Int64) bool { return r.elapsed() < time.Duration(t.Load()) }

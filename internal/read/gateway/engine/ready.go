package engine

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/leaf"
)

// A probe wakes up to half the fleet, and every load balancer probes every gateway. So a success stands for a second for
// each membersASecond members, unless the map changes, as it does within seconds of a failure.
const membersASecond, longestReadiness = 20, 30 * time.Second

type readiness struct {
	m  cluster.MapStamp
	at time.Time
}

func (r *readiness) stands(m *cluster.Map, now time.Time) bool {
	return r != nil && r.m == m.Stamp() && now.Sub(r.at).Abs() < min(time.Duration(len(m.Members)/membersASecond)*time.Second, longestReadiness)
}

// Ready returns nil if every shard has a replica that answers.
func (e *Engine) Ready(ctx context.Context) error {
	m := e.cfg.Source.Map()
	now := e.cfg.Now()
	if m != nil && e.ready.Load().stands(m, now) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	_, err := e.readExact(ctx, gather.Read{Leaf: leaf.New(leaf.Leaf{Series: leaf.Placeholder, Reach: 1}), Cover: leaf.Instant(0)})
	if errors.Is(err, context.DeadlineExceeded) {
		return fault.Refused("some shards have no replica that answers reads yet")
	}
	if err == nil {
		e.ready.Store(&readiness{m.Stamp(), now})
	}
	return err
}

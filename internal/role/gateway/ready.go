package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

const (
	// A check wakes up to half the fleet, and every load balancer asks every gateway. So a check that finds all shards readable
	// stands for a second for each membersPerSecond members, unless the map changes, as it does within seconds of a failure.
	membersPerSecond = 20
	maxCheckAge      = 30 * time.Second
	// verdictTimeout is how long a gateway that has been ready waits for a new check, before it repeats its last verdict.
	// A check takes seconds while shards are down, and many load balancers give up after one.
	verdictTimeout = 500 * time.Millisecond
)

// readiness decides /-/ready, and so whether a load balancer sends this gateway anything.
//
// A gateway becomes ready once every shard takes writes and reads. From then on it steps aside only for a gateway that can read
// more shards. So a fault that is the cluster's costs only the shards that it hits, and of the gateways that reach each other the best stays ready.
type readiness struct {
	currentMap func() *cluster.Map
	writable   func(context.Context) error
	// unreadable asks all shards. It fails if the gateway has not joined the cluster.
	unreadable func(context.Context) ([]cluster.ShardID, error)
	// askGateways returns what the others can read now, and how many may be up although they do not answer.
	askGateways func(context.Context) (answers []controlapi.Reach, silent int)

	wasReady atomic.Bool
	checks   singleflight.Group
	last     atomic.Pointer[verdict]
}

// A verdict is the outcome of a check.
type verdict struct {
	err         error
	allReadable bool
	mapStamp    cluster.MapStamp
	at          time.Time
}

func (v *verdict) stands(m *cluster.Map) bool {
	if v == nil || !v.allReadable || v.mapStamp != m.Stamp() {
		return false
	}
	return time.Since(v.at) < min(time.Duration(len(m.Members)/membersPerSecond)*time.Second, maxCheckAge)
}

// ready returns nil, or why the gateway should get no requests.
func (r *readiness) ready(ctx context.Context) error {
	if r.last.Load().stands(r.currentMap()) {
		return nil
	}
	var timeout <-chan time.Time
	if r.wasReady.Load() {
		timeout = time.After(verdictTimeout)
	}
	checked := r.checks.DoChan("", func() (any, error) {
		v := &verdict{mapStamp: r.currentMap().Stamp(), at: time.Now()}
		v.allReadable, v.err = r.check(context.WithoutCancel(ctx))
		r.last.Store(v)
		if v.err == nil {
			r.wasReady.Store(true)
		}
		return nil, v.err
	})
	select {
	case result := <-checked:
		return result.Err
	case <-timeout:
		return r.last.Load().err
	case <-ctx.Done():
		return fmt.Errorf("it is still waiting for some shards: %w", ctx.Err())
	}
}

func (r *readiness) check(ctx context.Context) (allReadable bool, _ error) {
	own, err := r.unreadable(ctx)
	switch {
	case err != nil:
		return false, err
	case len(own) > 0:
		return false, r.compare(ctx, len(own))
	case !r.wasReady.Load():
		err = r.writable(ctx)
	}
	return err == nil, err
}

// compare decides for a gateway that cannot read so many shards.
func (r *readiness) compare(ctx context.Context, own int) error {
	total := len(r.currentMap().Shards)
	problem := fmt.Errorf("no replica answers its reads for %d of %d shards", own, total)
	answers, silent := r.askGateways(ctx)
	best, found := bestInService(answers)

	if !r.wasReady.Load() {
		// One that restarts during an outage joins the others, or each restart would leave fewer.
		if found && own <= best.Unreadable && own < total {
			return nil
		}
		return problem
	}
	if found && best.Unreadable < own {
		// The shards may have come back between the two counts.
		if again, err := r.unreadable(ctx); err != nil || best.Unreadable < len(again) {
			return fmt.Errorf("%w, and gateway %s reaches more", problem, best.ID)
		}
		return nil
	}
	// A shard answers on only one side of a partition. So the other side can have more only if this one lacks most.
	if silent > 0 && 2*own > total {
		return fmt.Errorf("%w, and it is cut off from other gateways, which may reach more", problem)
	}
	return nil
}

// bestInService returns the gateway that reads most, among those that a load balancer could turn to.
func bestInService(answers []controlapi.Reach) (best controlapi.Reach, found bool) {
	for _, a := range answers {
		if a.InService && (!found || a.Unreadable < best.Unreadable) {
			best = a
			found = true
		}
	}
	return best, found
}

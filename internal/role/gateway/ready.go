package gateway

import (
	"context"
	"fmt"
	"net"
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
	// longestDeferral is how long after its start a gateway may leave the traffic to others while nodes on its machine recover.
	longestDeferral = time.Minute
)

// readiness decides /-/ready, and so whether a load balancer sends this gateway anything.
//
// A gateway becomes ready once every shard takes writes and reads, it knows what its peers hold as established, and its machine is
// not busy with recovery. From then on it steps aside only for a gateway that can read more shards.
// So a fault that is the cluster's costs only the shards that it hits, and of the gateways that reach each other the best stays ready.
type readiness struct {
	self       cluster.ID
	started    time.Time
	currentMap func() *cluster.Map
	writable   func(context.Context) error
	// unreadable asks all shards. It fails if the gateway has not joined the cluster.
	unreadable func(context.Context) ([]cluster.ShardID, error)
	// askGateways returns what the others can read now, and how many may be up although they do not answer.
	askGateways func(context.Context) (answers []controlapi.Reach, silent int)
	// recall learns what the others hold as established.
	recall func(context.Context)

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
		if v.err == nil && !r.wasReady.Load() {
			v.err = r.prepare(context.WithoutCancel(ctx))
			v.allReadable = v.allReadable && v.err == nil
		}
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

// prepare is the last step before a gateway is first ready. When a machine restarts, its nodes take its cores to catch up. A gateway
// that took its share of the traffic meanwhile would fail queries that the other gateways have been answering.
func (r *readiness) prepare(ctx context.Context) error {
	if node, found := recoveringBeside(r.currentMap(), r.self); found && time.Since(r.started) < longestDeferral {
		answers, _ := r.askGateways(ctx)
		if best, found := bestInService(answers); found && best.Unreadable == 0 {
			return fmt.Errorf("node %s on its machine is still recovering, and gateway %s serves meanwhile", node, best.ID)
		}
	}
	r.recall(ctx)
	return nil
}

// recoveringBeside returns a node that is recovering at the host address of a member.
func recoveringBeside(m *cluster.Map, member cluster.ID) (node cluster.ID, found bool) {
	hostOf := func(id cluster.ID) string {
		host, _, _ := net.SplitHostPort(m.Members[id].Address) // The controller admits no other form.
		return host
	}
	for _, id := range m.Recovering() {
		if m.Live(id) && hostOf(id) == hostOf(member) {
			return id, true
		}
	}
	return "", false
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

package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/register"
)

// A gateway goes by its copy of the quotas only for quotasLease after it has looked for a newer one, and an edit that some gateway
// has missed waits for as long. While their shard is silent, it is enough to have asked it and the other gateways, and to have found
// no notice of a newer copy on another shard. A look by a gateway that reaches no shard at all counts for nothing.
//
// An edit knows only the gateways in the leading controller's map. So a gateway has that lease only while it is sure to be in that
// map. Otherwise it looks for each request.

const (
	// quotasLease outlasts lookEvery and a look at which nobody answers, so no request waits because the shard is down.
	quotasLease = 4 * time.Second
	// Looks begin every lookEvery while the rules' own reads fail, and every lookPause while requests wait.
	lookEvery, lookPause = time.Second, 200 * time.Millisecond
)

var errQuotasStale = fault.Refused("this gateway was cut off, and may have missed a change of the tenant's retention; retry shortly")

// looks has the times at which the latest looks for newer quotas began.
type looks struct {
	wanted chan struct{}

	mu             sync.Mutex
	ended, counted time.Time
	noticed        register.Version // the newest in any notice
}

func (l *looks) noteVersion(v register.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noticed = max(l.noticed, v)
}

// note takes a look that has left the gateway with the version own.
func (l *looks) note(began time.Time, inTouch bool, own register.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if began.After(l.ended) {
		l.ended = began
	}
	if inTouch && own >= l.noticed && began.After(l.counted) {
		l.counted = began
	}
}

func (l *looks) latest() (ended, counted time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended, l.counted
}

// departures tells when the leases of decommissioned gateways have run out. Those leave the map at once, and may still serve.
type departures struct {
	mu     sync.Mutex
	known  []cluster.ID
	seenAt time.Time // when known was first seen
}

// haveLapsed takes the newest map's list of departed members.
func (d *departures) haveLapsed(departed []cluster.ID, now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Equal(departed, d.known) {
		d.known = departed
		d.seenAt = now
	}
	return now.Sub(d.seenAt) >= quotasLease
}

// keepFresh runs until ctx ends. The mirror must be set.
func (q *quotas) keepFresh(ctx context.Context) {
	var looking sync.WaitGroup
	defer looking.Wait()
	for pulse.Sleep(ctx, lookPause) {
		select {
		case <-q.looks.wanted:
		case <-time.After(pulse.Until(lookEvery)):
		case <-ctx.Done():
			return
		}
		if m := q.agent.Map(); q.areKnown(m) && time.Since(q.mirror.Load().SyncedAt()) > quotasTimeout {
			began := time.Now()
			looking.Go(func() {
				inTouch := q.agent.HearNodes() && q.look(ctx, m) && q.isInMap()
				q.looks.note(began, inTouch, q.mirror.Load().Get(quotasKey).Version)
			})
		}
	}
}

// look reports whether it has reached a shard.
func (q *quotas) look(ctx context.Context, m *cluster.Map) bool {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(func() { q.fetch(ctx, m) })
	return q.readNotices(ctx)
}

// isInMap is false once the cluster has taken this gateway out. An edit then leaves no notice for it.
func (q *quotas) isInMap() bool {
	_, found := q.agent.Map().Members[q.process.Self.ID]
	return found
}

// leaseFrom returns the time after which a look must have begun for a request to go by it.
func (q *quotas) leaseFrom(request time.Time) time.Time {
	since, listed := q.agent.ListedSince(request)
	if !listed {
		return request
	}
	if expired := request.Add(-quotasLease); expired.After(since) {
		return expired
	}
	return since
}

// reread reports whether the quotas' shard has answered.
func (q *quotas) reread(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, quotasTimeout)
	defer cancel()
	return q.mirror.Load().Sync(ctx) == nil
}

// freshen reports whether the quotas, which must be known, are within their lease. It waits for at most one new look.
func (q *quotas) freshen(ctx context.Context) bool {
	called := time.Now()
	from := q.leaseFrom(called)
	if q.hasLookedSince(from) {
		return true
	}
	pulse.Wake(q.looks.wanted)
	if q.reread(ctx) {
		return true
	}
	for {
		ended, _ := q.looks.latest()
		if q.hasLookedSince(from) {
			return true
		}
		pulse.Wake(q.looks.wanted)
		if ended.After(called) || time.Since(called) > quotasWait || !pulse.Sleep(ctx, 5*time.Millisecond) {
			return false
		}
	}
}

func (q *quotas) hasLookedSince(t time.Time) bool {
	if q.mirror.Load().SyncedAt().After(t) {
		return true
	}
	_, counted := q.looks.latest()
	return counted.After(t)
}

// mayDiscard is freshen for what cannot be undone. With no lease only the shard's own word will do, since the nodes that a look
// reaches may be cut off from the controllers too.
func (q *quotas) mayDiscard(ctx context.Context) bool {
	if _, listed := q.agent.ListedSince(time.Now()); !listed {
		return q.reread(ctx)
	}
	return q.freshen(ctx)
}

// awaitFloors suits engine.Config.AwaitFloors. A gateway that is cut off tries the read, whose error says more.
func (q *quotas) awaitFloors(ctx context.Context) (recheck func() error, _ error) {
	err := q.await(ctx)
	if err == nil && len(q.all()) > 0 {
		q.clock.Known(ctx) // Without it, retainedAt goes by the map.
	}
	if err != nil || q.freshen(ctx) {
		return nil, err
	}
	used := q.mirror.Load().Get(quotasKey).Version
	return sync.OnceValue(func() error {
		if q.freshen(ctx) && q.mirror.Load().Get(quotasKey).Version == used {
			return nil
		}
		return errQuotasStale
	}), nil
}

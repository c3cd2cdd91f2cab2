package gateway

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

// A tenant's home gateway watches its count of series, and saves its limit.Standing for the next home. Below level.Grown nothing is
// saved, so a new home begins the 15 minutes again.

const (
	// standingPrefix and a tenant.ID are the key of a register, beside that of the quotas, that has a limit.Standing as JSON.
	standingPrefix = "quota-standing/"
	// tenantsAtOnce bounds the counts, and the saves, that one gateway has under way in the background.
	tenantsAtOnce = 8
)

// eachAtHome calls do for the tenants with a limit on series whose home this gateway is.
func (q *quotas) eachAtHome(do func(id tenant.ID, quota limit.Quota, term uint64)) {
	if !q.areKnown(q.agent.Map()) {
		return
	}
	var calls errgroup.Group
	calls.SetLimit(tenantsAtOnce)
	for _, id := range q.watched() {
		quota := q.of(id)
		home, term := q.homeOf(id)
		if quota.LimitsSeries() && home.ID == q.process.Self.ID {
			calls.Go(func() error {
				do(id, quota, term)
				return nil
			})
		}
	}
	_ = calls.Wait()
}

// watched returns the tenants that have a quota of their own, and those under the default one that may be above it.
func (q *quotas) watched() []tenant.ID {
	all := q.all()
	ids := slices.Collect(maps.Keys(all))
	if all[limit.Defaults].LimitsSeries() {
		ids = slices.Concat(ids, q.series.Tenants(), q.withStandings())
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id tenant.ID) bool { return id == limit.Defaults })
}

func (q *quotas) withStandings() (ids []tenant.ID) {
	for _, reg := range q.mirror.Load().List(standingPrefix) {
		ids = append(ids, tenant.ID(strings.TrimPrefix(reg.Key, standingPrefix)))
	}
	return ids
}

// keepWatching runs until ctx ends. The mirror must be set.
func (q *quotas) keepWatching(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(time.Second)) {
		q.eachAtHome(func(id tenant.ID, quota limit.Quota, term uint64) { q.series.Watch(ctx, id, quota, term) })
	}
}

func (q *quotas) Save() { pulse.Wake(q.unsaved) }

// keepSaving runs until ctx ends. The mirror must be set.
func (q *quotas) keepSaving(ctx context.Context) {
	const pause = 200 * time.Millisecond
	for pulse.Sleep(ctx, pause) {
		select {
		case <-q.unsaved:
		case <-time.After(pulse.Until(5 * time.Second)):
		case <-ctx.Done():
			return
		}
		m := q.agent.Map()
		if !q.areKnown(m) || m.Level() < level.Grown {
			continue
		}
		q.eachAtHome(func(id tenant.ID, _ limit.Quota, _ uint64) {
			standing, failed, hasChanged := q.series.Unsaved(id)
			if hasChanged && q.putStanding(ctx, id, standing) != nil {
				failed()
			}
		})
		q.dropUnusedStandings(ctx)
	}
}

// dropUnusedStandings keeps a quota that is lifted and set again from counting the time between.
func (q *quotas) dropUnusedStandings(ctx context.Context) {
	for _, id := range q.withStandings() {
		if home, _ := q.homeOf(id); home.ID == q.process.Self.ID && !q.LimitsSeries(id) {
			_ = q.putStanding(ctx, id, limit.Standing{}) // The next round tries again.
		}
	}
}

// putStanding deletes the register for a Standing that is zero.
func (q *quotas) putStanding(ctx context.Context, id tenant.ID, s limit.Standing) (err error) {
	registers := q.mirror.Load()
	reg := registers.Get(standingPrefix + string(id))
	var value []byte
	if s.Quota != 0 {
		if value, err = json.Marshal(s); err != nil {
			return err
		}
	}
	if string(value) == string(reg.Value) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quotasWait)
	defer cancel()
	_, err = registers.Put(ctx, standingPrefix+string(id), reg.Version, value, q.clock.Now())
	return err
}

func (q *quotas) Saved(id tenant.ID) (s limit.Standing) {
	value := q.mirror.Load().Get(standingPrefix + string(id)).Value
	if len(value) == 0 {
		return s
	}
	if err := json.Unmarshal(value, &s); err != nil {
		q.process.Logger.Error("cannot read since when a tenant is above its quota, so its time begins again", "tenant", id.Name(q.defaultName()), "err", err)
		return limit.Standing{}
	}
	return s
}

// stalls counts the times that this process has stood still for so long that other gateways may have admitted series in its place.
type stalls struct {
	mu    sync.Mutex
	ranAt time.Time
	n     uint64
}

func (s *stalls) count() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.ranAt) > homeTimeout {
		s.n++
	}
	s.ranAt = time.Now()
	return s.n
}

func (s *stalls) run(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(time.Second)) {
		s.count()
	}
}

package engine

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/tenant"
)

// Shards keep every tenant's samples for the cluster's retention. Where a tenant has a shorter one, no function ever gets an older
// sample: a leaf that nodes evaluate brings them the floor, and one of raw samples is cut as it arrives.

// floors is how a request learns of tenants' retentions. The zero value hides nothing.
type floors struct {
	cfg    *Config
	origin string // of the restore that had begun when the request did
}

// floorsFor waits until the retentions are known, unless the request is to see all that is stored.
func (e *Engine) floorsFor(ctx context.Context, scope tenant.Scope) (floors, error) {
	if e.cfg.Floor == nil || scope == tenant.All || tenant.SeesExpired(ctx) {
		return floors{}, nil
	}
	for {
		f := floors{cfg: &e.cfg, origin: e.origin()}
		if e.cfg.AwaitFloors == nil {
			return f, nil
		}
		if err := e.cfg.AwaitFloors(ctx); err != nil || f.origin == e.origin() {
			return f, err
		}
	}
}

func (e *Engine) origin() string {
	if m := e.cfg.Source.Map(); m != nil {
		return m.Restore.Origin.URL
	}
	return ""
}

// checkFloors follows a read, which may have waited for shards that a restore has brought, with other retentions.
func (e *Engine) checkFloors(f floors) error {
	if f.cfg != nil && f.origin != e.origin() {
		return fault.Refused("a restore began during the query; retry shortly")
	}
	return nil
}

// floorOf returns the time before which the request sees nothing of a tenant.
func (f floors) floorOf(id tenant.ID) int64 {
	if f.cfg == nil {
		return math.MinInt64
	}
	return f.cfg.Floor(id)
}

func (e *Engine) reachesExpired(q *query, req Request) bool {
	for _, part := range q.Parts {
		floor := req.floors.floorOf(part.Leaf.Tenant())
		if floor == math.MinInt64 {
			continue
		}
		if g, _ := part.Grids(gridOf(req)); g.Start-part.Leaf.Reach+1 < floor {
			return true
		}
	}
	return false
}

// nodesTakeFloors is false while a node may be of 0.4.0. The gateway then evaluates such a query from raw samples.
func (e *Engine) nodesTakeFloors() bool {
	m := e.cfg.Source.Map()
	return m != nil && m.Level() >= level.Mended
}

// floorFor returns a read's Floor.
func (r *run) floorFor(rd *gather.Read) int64 {
	if !r.req.reachesExpired || rd.Leaf.Op == leaf.Samples {
		return 0
	}
	if floor := r.req.floors.floorOf(rd.Leaf.Tenant()); rd.Cover.Start-rd.Leaf.Reach+1 < floor {
		return floor
	}
	return 0
}

// dropExpired takes the samples before the floor out of a leaf of samples, and tells any leaf's answer of the floor.
func (r *run) dropExpired(part int, a *gather.Answer) error {
	if !r.req.reachesExpired {
		return nil
	}
	l := r.q.Parts[part].Leaf
	floor := r.req.floors.floorOf(l.Tenant())
	a.Floor = max(a.Floor, floor)
	if l.Op != leaf.Samples {
		return nil
	}
	m, err := r.spread(&a.Result)
	for i := range m {
		m[i] = within(m[i], floor, 4*maxTime)
	}
	a.Result.Matrix = slices.DeleteFunc(m, func(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 })
	return err
}

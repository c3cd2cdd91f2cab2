package engine

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/tenant"
)

// Shards keep every tenant's samples for the cluster's retention. Where a tenant has a shorter one, no function ever gets an older
// sample: a leaf that nodes evaluate brings them the floor, and one of raw samples is cut as it arrives.

// floorOf returns the time before which a request sees nothing of a tenant.
func (e *Engine) floorOf(scope tenant.Scope, id tenant.ID) int64 {
	if e.cfg.Floor == nil || scope == tenant.All {
		return math.MinInt64
	}
	return e.cfg.Floor(id)
}

func (e *Engine) reachesExpired(q *query, req Request) bool {
	for _, part := range q.Parts {
		floor := e.floorOf(req.scope, part.Leaf.Tenant())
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
	if floor := r.e.floorOf(r.req.scope, rd.Leaf.Tenant()); rd.Cover.Start-rd.Leaf.Reach+1 < floor {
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
	floor := r.e.floorOf(r.req.scope, l.Tenant())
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

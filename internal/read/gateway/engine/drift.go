package engine

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// driftWithin is how close together two changes of a query's parameters must be for more to be expected.
const driftWithin = 30 * time.Minute

type driftKey struct {
	scope tenant.Scope
	text  string
	step  int64
}

// A drift is what a gateway remembers of the values that a query's parameters have had. It is immutable.
type drift struct {
	stretches []stretch    // of the last request
	changes   [2]time.Time // when a request last had too many values or a new one, newest first
}

// drifts notes a request's parameters, and reports whether they keep taking new values. Each would be a new shape that
// misses, so the query is better served by one summary of its samples. changed says that this request has a new one.
func (e *Engine) drifts(req Request, stretches []stretch) (drifts, changed bool) {
	key, now := driftKey{req.scope, req.Query, req.Step}, e.cfg.Now()
	next := &drift{stretches: stretches}
	if last := e.drift.Get(key, now); last != nil {
		next.changes = last.changes
		if len(stretches) > maxStretches || slices.ContainsFunc(stretches, last.lacks) {
			next.changes = [2]time.Time{now, last.changes[0]}
			changed = true
		}
	}
	e.drift.Put(key, next, int64(1024+len(req.Query)), now)
	return next.goesOn(now), changed
}

// goesOn reports whether more new values are expected. d may be nil.
func (d *drift) goesOn(now time.Time) bool { return d != nil && now.Sub(d.changes[1]) < driftWithin }

func (d *drift) lacks(s stretch) bool {
	return !slices.ContainsFunc(d.stretches, func(had stretch) bool { return slices.EqualFunc(had.values, s.values, sameNumber) })
}

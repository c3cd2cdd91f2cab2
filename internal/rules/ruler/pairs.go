package ruler

import (
	"cmp"
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	// How long what is known of a tenant's pairs counts, in milliseconds.
	pairedJobsFor, missingScrapeFor, maxSearchPause = 30_000, 2000, 15 * 60_000
	// overdueAfter is how long after its time a scrape counts as missed. Prometheus holds a sample for up to 5 s.
	overdueAfter = 5000 + missingScrapeFor
	// pairsTimeout is how long rules wait for the shards of `up`, which they may not need otherwise.
	pairsTimeout = time.Second
)

// pairWatch finds out when the takeover of a Prometheus pair is under way.
//
// When the preferred replica stops, queries lack the other's samples for up to two scrape intervals. A rule that ran then would
// find `rate(errors[1m])` empty, although no scrape is lost.
type pairWatch struct {
	tenants sync.Map // of pairView
	looks   singleflight.Group
}

// pairView is what is known of one tenant's pairs.
type pairView struct {
	byUp, withoutUp         eval.Pairs
	missing                 []eval.MissingScrape
	jobsUntil, missingUntil int64

	// The search for pairs that send no `up` reads larger metrics, so it gets rarer for as long as the rules stay the same.
	searchAt, searchPause int64
	searchedRules         int
}

// takeoverAfter returns the latest time that a rule may evaluate without running ahead of a pair's takeover.
func (r *round) takeoverAfter(ctx context.Context, rule *ruleset.Rule) int64 {
	if len(rule.Selectors) == 0 {
		return math.MaxInt64
	}
	tenant := r.key.Namespace.Tenant
	view, _, _ := r.pairs.looks.Do(tenant, func() (any, error) {
		known, _ := r.pairs.tenants.LoadOrStore(tenant, pairView{})
		view := r.refreshPairs(ctx, known.(pairView))
		r.pairs.tenants.Store(tenant, view)
		return view, nil
	})
	limit := int64(math.MaxInt64)
	for _, missing := range view.(pairView).missing {
		overdue := missing.At + max(overdueAfter, r.group.Offset)
		if missing.RareJobs == "" || (overdue < r.now && r.reads(ctx, rule, missing)) {
			limit = min(limit, overdue)
		}
	}
	return limit
}

// reads reports whether a rule reads the jobs of a missing scrape. It asks once for each, and takes an error for a yes.
func (r *round) reads(ctx context.Context, rule *ruleset.Rule, missing eval.MissingScrape) bool {
	known := r.memoryOf(rule).readsJobs
	if reads, ok := known[missing]; ok {
		return reads
	}
	ctx, cancel := context.WithTimeout(ctx, pairsTimeout)
	defer cancel()
	reads, err := r.cfg.ReadsJobs(ctx, rule, missing.RareJobs, r.now)
	if err != nil {
		return true
	}
	maps.DeleteFunc(known, func(old eval.MissingScrape, _ bool) bool { return r.now-old.At > maxSearchPause })
	known[missing] = reads
	return reads
}

// refreshPairs takes a tenant whose `up` cannot be read for one that has no pairs.
func (r *round) refreshPairs(ctx context.Context, view pairView) pairView {
	elapsed := r.elapsed().Milliseconds()
	if elapsed < view.missingUntil {
		return view
	}
	ctx, cancel := context.WithTimeout(ctx, pairsTimeout)
	defer cancel()
	now := r.Now().UnixMilli()
	view.missing = nil
	var err error
	panicked := r.contain(func() {
		if elapsed >= view.jobsUntil {
			view.jobsUntil = elapsed + pairedJobsFor
			view = r.findPairs(ctx, view, now)
		}
		for _, watched := range []eval.Pairs{view.byUp, view.withoutUp} {
			missing, failure := r.cfg.MissingScrapes(ctx, r.group, watched, now)
			view.missing = append(view.missing, missing...)
			err = cmp.Or(err, failure)
		}
	})
	view.missingUntil = r.elapsed().Milliseconds() + missingScrapeFor
	if len(view.missing) == 0 && (err != nil || panicked != nil) {
		view.missingUntil = max(view.missingUntil, view.jobsUntil)
	}
	return view
}

func (r *round) findPairs(ctx context.Context, view pairView, now int64) pairView {
	view.byUp, _ = r.cfg.FindPairs(ctx, r.group, "up", now)
	if rules := r.index().Len(); rules != view.searchedRules {
		view.searchedRules = rules
		view.searchAt = 0
		view.searchPause = pairedJobsFor / 2
	}
	elapsed := r.elapsed().Milliseconds()
	if elapsed < view.searchAt {
		return view
	}
	view.searchAt = elapsed + view.searchPause
	view.searchPause = min(view.searchPause*3/2, maxSearchPause)
	if found, err := r.cfg.FindPairsWithoutUp(ctx, r.group, r.index(), view.byUp, now); err == nil {
		view.withoutUp = found
	}
	return view
}

package eval

import (
	"context"
	"fmt"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// Samples from an outage may never come. An alert's query can then be empty for lack of data, also for a while afterwards, since
// its windows still reach into the gap. That time is the outage's shadow. An alert is excused there, which means that it stays
// active although its query does not return it.

const (
	// maxProbed is the most selectors that are checked for one rule. With more, its samples count as incomplete.
	maxProbed = 32
	// maxScrapeInterval is how long a series may go without a sample, in milliseconds, and still count as complete.
	maxScrapeInterval = 60_000
)

// ExcuseOutages returns the Excuse for one task of a rule. It excuses an alert that was active before an outage, while the outage
// casts its shadow and some series that the rule depends on lack their samples.
//
// For example, after two minutes with no writes `rate(errors[1m]) > 5` is empty. That says nothing about the errors.
func (e *Evaluator) ExcuseOutages(ctx context.Context, r *ruleset.Rule, index ruleset.Index, uptime schedule.Uptime, now int64) Excuse {
	complete := map[int64]bool{}
	refused := false
	return func(a alert.Alert, at int64) bool {
		queried := at - r.Group.Offset
		outage, ok := uptime.Shadow(queried, now)
		if !ok || a.ActiveAt-r.Group.Offset > outage.Start+2*schedule.BeatEvery {
			return false
		}
		if _, probed := complete[at]; !probed && !refused {
			var err error
			complete[at], err = e.hasSamples(ctx, r, index, outage, queried)
			refused = Transient(err)
		}
		return !complete[at]
	}
}

// hasSamples reports whether each series that was live before an outage has samples at both ends of the windows that r reads at a time.
// A series that a stale marker has ended lacks none.
func (e *Evaluator) hasSamples(ctx context.Context, r *ruleset.Rule, index ruleset.Index, outage schedule.Outage, at int64) (bool, error) {
	selectors, ok := index.Upstream(r, maxProbed)
	if !ok {
		return false, nil
	}
	for _, s := range selectors {
		edges := []int64{at}
		if s.Range > 0 && at-s.Range > outage.Start {
			edges = append(edges, at-s.Range)
		}
		for _, edge := range edges {
			elapsed := edge - outage.Start
			recent := min((elapsed+1)/2, maxScrapeInterval)
			if s.Range > 0 {
				recent = min(recent, (s.Range+1)/2)
			}
			liveBefore := fmt.Sprintf("%s offset %dms", s, elapsed)
			text := countUnended(s, ruleset.ByName(liveBefore)+" unless "+ruleset.ByName(sampledWithin(s, recent)))
			silent, err := e.Vector(ctx, Instant(r.Group, text, edge))
			if err != nil || len(silent) > 0 {
				return false, err
			}
		}
	}
	return true, nil
}

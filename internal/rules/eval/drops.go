package eval

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
)

// dropped returns a query for the series that were live so many milliseconds ago, and that a drop rule matches. They get neither
// samples nor a stale marker. They are given by ruleset.ByName. ok is false if no drop rule can match any.
func (e *Evaluator) dropped(g *ruleset.Group, s ruleset.Selector, ago int64) (_ string, ok bool) {
	var drops *drop.Rules
	if e.Drops != nil {
		drops = e.Drops(tenant.ID(g.Key.Namespace.Tenant))
	}
	if drops == nil {
		return "", false
	}
	var parts []string
	for _, rule := range drops.All {
		if !rule.Spares(s.Matchers) {
			both := ruleset.Selector{Matchers: slices.Concat(s.Matchers, rule.Matchers)}
			parts = append(parts, ruleset.ByName(fmt.Sprintf("%s offset %dms", both, ago)))
		}
	}
	return "(" + strings.Join(parts, " or ") + ")", len(parts) > 0
}

// unlessEnded leaves out of a query the series that have ended in the last so many milliseconds, by a stale marker or a drop rule.
func (e *Evaluator) unlessEnded(query string, g *ruleset.Group, s ruleset.Selector, window int64) string {
	query += " unless " + endedWithin(s, window)
	if dropped, ok := e.dropped(g, s, window); ok {
		query += " unless " + dropped
	}
	return query
}

// latestAfter returns a query for the time of each series' latest sample, if that is after a floor and no drop rule matches the series.
func (e *Evaluator) latestAfter(g *ruleset.Group, s ruleset.Selector, floor int64) string {
	text := fmt.Sprintf("timestamp(%s) > %.3f", s, float64(floor)/1000)
	if dropped, ok := e.dropped(g, s, 0); ok {
		text += " unless ignoring (__metric__) " + dropped
	}
	return text
}

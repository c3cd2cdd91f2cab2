package ruleset

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// InHindsight returns the rule as it must be evaluated once later results are stored. Live, it runs before the rules after it
// in its group, so a selector of their series is made to end a millisecond early.
func (r *Rule) InHindsight() *Rule {
	later := &Group{}
	for _, in := range r.local {
		if in.Kind == Later {
			later.Rules = append(later.Rules, in.Rules...)
		}
	}
	expr, err := parseExpr(r.Query)
	if len(later.Rules) == 0 || err != nil {
		return r
	}
	index := NewIndex([]*Group{later})
	eachRead(expr, func(s *parser.VectorSelector, path []parser.Node) {
		if s.OriginalOffset == 0 && index.writes(s.LabelMatchers) {
			endEarly(s, path, time.Millisecond)
		}
	})
	changed := *r
	changed.Query = expr.String()
	return &changed
}

// A Trail hides from a rule's query the last samples of some series before the query's time.
type Trail struct {
	Matchers []*labels.Matcher
	By       int64 // in milliseconds
}

// TrailingInputs returns an alerting rule as it must be evaluated once other groups have stored later results.
//
// A group with a longer query_offset runs behind, so live the rule sees that group's series only up to 15 s ago, say. If it saw
// them up to its own time while making up for a fault, its view would jump ahead and back, and a condition of 20 s could pass
// for one of 35 s. So those selectors are made to end that much early. A selector within a subquery gets a Trail instead, since an
// offset would move the early steps too. Those of which isSent is true stay: a sender writes that metric too, and its samples do not trail.
//
// Where the lag is the DefaultOffset, each selector moves back whole, also within a subquery. See LooksBackOnDelayed.
func (x Index) TrailingInputs(r *Rule, isSent func(Selector) bool) *Rule {
	if r.trails || !slices.ContainsFunc(r.Selectors, func(s Selector) bool { return x.trailOf(r, s.Matchers) > 0 }) {
		return r
	}
	expr, err := parseExpr(r.Query)
	if err != nil {
		return r
	}
	changed := *r
	eachRead(expr, func(s *parser.VectorSelector, path []parser.Node) {
		trail := x.trailOf(r, s.LabelMatchers)
		if trail == 0 || s.Timestamp != nil || s.OriginalOffsetExpr != nil {
			return
		}
		isDelayed := x.isDelayed(s.LabelMatchers)
		isCutShort := trail > max(s.OriginalOffset, 0)
		if (!isDelayed && !isCutShort) || isSent(Selector{Matchers: s.LabelMatchers}) {
			return
		}
		switch {
		case isDelayed:
			s.OriginalOffset += trail
		case slices.ContainsFunc(path, isSubquery):
			changed.Trails = append(changed.Trails, Trail{s.LabelMatchers, trail.Milliseconds()})
			changed.Stepwise = false
		default:
			endEarly(s, path, trail-s.OriginalOffset)
		}
	})
	changed.Query = expr.String()
	changed.trails = true
	return &changed
}

// LooksBackOnDelayed reports whether an alerting rule needs TrailingInputs live too, since it reads more than the newest sample
// of a series that the DefaultOffset puts behind it. Its author has allowed for no such lag: `rate(n[2m])` over a rule that
// runs each minute would find one sample, and never fire.
func (x Index) LooksBackOnDelayed(r *Rule) (looksBack bool) {
	isBehind := func(s Selector) bool { return x.trailOf(r, s.Matchers) > 0 && x.isDelayed(s.Matchers) }
	if !slices.ContainsFunc(r.Selectors, isBehind) {
		return false
	}
	expr, err := parseExpr(r.Query)
	if err != nil {
		return false
	}
	eachRead(expr, func(s *parser.VectorSelector, path []parser.Node) {
		isNewest := s.OriginalOffset == 0 && !slices.ContainsFunc(path, isWindow)
		looksBack = looksBack || (!isNewest && isBehind(Selector{Matchers: s.LabelMatchers}))
	})
	return looksBack
}

// isDelayed reports whether a selector reads a rule that has the DefaultOffset.
func (x Index) isDelayed(matchers []*labels.Matcher) bool {
	return slices.ContainsFunc(x.selectionOf(matchers).rules, func(source *Rule) bool { return source.Group.Spec.delayed })
}

func isSubquery(node parser.Node) bool {
	_, ok := node.(*parser.SubqueryExpr)
	return ok
}

func isWindow(node parser.Node) bool {
	_, isRange := node.(*parser.MatrixSelector)
	return isRange || isSubquery(node)
}

// trailOf returns how far all rules that a selector of r reads run behind r. It is 0 if that is beyond the Lookback, since an
// offset would then show a sample where the rule has seen none.
func (x Index) trailOf(r *Rule, matchers []*labels.Matcher) time.Duration {
	if nameMatcher(matchers) == nil {
		return 0
	}
	trail := int64(Lookback)
	for _, source := range x.selectionOf(matchers).rules {
		trail = min(trail, source.Group.Offset-r.Group.Offset)
		if trail <= 0 || source.Group.Key == r.Group.Key {
			return 0
		}
	}
	return time.Duration(trail%Lookback) * time.Millisecond
}

func endEarly(s *parser.VectorSelector, path []parser.Node, by time.Duration) {
	s.OriginalOffset += by
	for _, node := range path {
		if window, ok := node.(*parser.MatrixSelector); ok {
			window.Range = max(window.Range-by, time.Millisecond)
		}
	}
}

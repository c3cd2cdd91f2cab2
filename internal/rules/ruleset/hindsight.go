package ruleset

import (
	"time"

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
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		s, ok := node.(*parser.VectorSelector)
		if ok && s.OriginalOffset == 0 && index.writes(s.LabelMatchers) {
			endEarly(s, path)
		}
		return nil
	})
	changed := *r
	changed.Query = expr.String()
	return &changed
}

func endEarly(s *parser.VectorSelector, path []parser.Node) {
	s.OriginalOffset = time.Millisecond
	for _, node := range path {
		if window, ok := node.(*parser.MatrixSelector); ok {
			window.Range = max(window.Range-time.Millisecond, time.Millisecond)
		}
	}
}

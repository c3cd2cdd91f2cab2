package ruleset

import (
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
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
	changed.Query = pattern.Print(expr)
	return &changed
}

func endEarly(s *parser.VectorSelector, path []parser.Node, by time.Duration) {
	s.OriginalOffset += by
	for _, node := range path {
		if window, ok := node.(*parser.MatrixSelector); ok {
			window.Range = max(window.Range-by, time.Millisecond)
		}
	}
}

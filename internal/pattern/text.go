package pattern

import (
	"crypto/rand"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Respell gives a selector one spelling of its matchers, for printing: `{job=~"api", __name__="up"}` becomes `up{job="api"}`.
// It leaves the new matchers uncompiled.
func Respell(s *parser.VectorSelector) {
	var matchers, onName []*labels.Matcher
	for _, m := range s.LabelMatchers {
		plain := labels.Matcher{Type: m.Type, Name: m.Name, Value: m.Value}
		if IsRegexp(m.Type) && regexp.QuoteMeta(m.Value) == m.Value {
			plain.Type = map[labels.MatchType]labels.MatchType{labels.MatchRegexp: labels.MatchEqual, labels.MatchNotRegexp: labels.MatchNotEqual}[m.Type]
		}
		matchers = append(matchers, &plain)
	}
	slices.SortFunc(matchers, func(a, b *labels.Matcher) int { return strings.Compare(a.String(), b.String()) })
	matchers = slices.CompactFunc(matchers, func(a, b *labels.Matcher) bool { return a.String() == b.String() })
	for _, m := range matchers {
		if m.Name == model.MetricNameLabel {
			onName = append(onName, m)
		}
	}
	s.LabelMatchers = matchers
	s.Name = ""
	if len(onName) == 1 && onName[0].Type == labels.MatchEqual && isBareName(onName[0].Value) {
		s.Name = onName[0].Value
	}
}

// isBareName reports whether a metric can be written before the braces. `inf` and `on` cannot.
func isBareName(metric string) bool {
	if !model.LegacyValidation.IsValidMetricName(metric) {
		return false
	}
	var item parser.Item
	parser.Lex(metric).NextItem(&item)
	return item.Typ == parser.IDENTIFIER || item.Typ == parser.METRIC_IDENTIFIER
}

// Escape makes printed PromQL fit to be parsed. Go prints U+FFFD as it is, and the lexer takes that for a broken character.
func Escape(printed string) string { return strings.ReplaceAll(printed, "\ufffd", `\ufffd`) }

// Print is expr.String(), in a form that parses again. Prometheus prints sum by ("nan") with no quotes, and then refuses that.
// Nobody may read expr meanwhile.
func Print(expr parser.Expr) string { return PrintAs(expr, expr.String) }

// PrintAs is Print for a text that a function makes of parts of expr.
func PrintAs(expr parser.Expr, text func() string) string {
	mark := " " + rand.Text() // A name that has it is quoted, and no other string has it.
	var marked []*string
	markKeywords := func(names []string) {
		for i, name := range names {
			if slices.Contains([]string{"inf", "nan", "without"}, strings.ToLower(name)) {
				names[i] += mark
				marked = append(marked, &names[i])
			}
		}
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if a, ok := node.(*parser.AggregateExpr); ok {
			markKeywords(a.Grouping)
		} else if b, ok := node.(*parser.BinaryExpr); ok && b.VectorMatching != nil {
			markKeywords(b.VectorMatching.MatchingLabels)
			markKeywords(b.VectorMatching.Include)
		}
		return nil
	})
	printed := text()
	for _, name := range marked {
		quoted := strconv.Quote(*name)
		*name = strings.TrimSuffix(*name, mark)
		printed = strings.ReplaceAll(printed, quoted, strconv.Quote(*name))
	}
	return Escape(printed)
}

// SelectorText prints some matchers as Respell leaves them.
func SelectorText(matchers []*labels.Matcher) string {
	s := &parser.VectorSelector{LabelMatchers: matchers}
	Respell(s)
	return Escape(s.String())
}

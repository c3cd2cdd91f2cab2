package pattern

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Prometheus' parser compiles each regular expression itself. So it gets a text in which plain words stand in for them, and
// NewMatcher compiles the real ones. A stand-in is as long as its expression's string, so that positions hold.

// standInMark begins a stand-in.
const standInMark = "\x01"

// ParseExpr is p.ParseExpr, with the regular expressions compiled by NewMatcher.
func ParseExpr(p parser.Parser, text string) (parser.Expr, error) {
	masked, exprs := mask(text)
	if len(exprs) > 0 {
		if expr, err := p.ParseExpr(masked); err == nil && unmask(expr, exprs) {
			return expr, nil
		}
	}
	return p.ParseExpr(text) // An error must quote the real text.
}

// mask returns a text with stand-ins, and the expression of each.
func mask(text string) (masked string, exprs map[string]string) {
	var out []byte
	for token, expr := range matcherExpressions(text) {
		if strings.Contains(expr, standInMark) {
			return text, nil
		}
		if !strings.ContainsAny(expr, `\.+*?()[]{}^$`) { // Prometheus compiles no program for it.
			continue
		}
		standIn := standInMark + strconv.Itoa(len(exprs))
		room := len(token.Val) - len(`""`) - len(standIn)
		if room < 0 {
			continue
		}
		standIn += strings.Repeat("_", room)
		if exprs == nil {
			exprs = map[string]string{}
			out = []byte(text)
		}
		exprs[standIn] = expr
		copy(out[token.Pos:], `"`+standIn+`"`)
	}
	return string(out), exprs
}

// unmask reports whether it has put each expression in the place of its stand-in, and the query is still valid.
func unmask(expr parser.Expr, exprs map[string]string) bool {
	left, valid := len(exprs), true
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		selector, ok := node.(*parser.VectorSelector)
		if !ok {
			return nil
		}
		for i, m := range selector.LabelMatchers {
			value, isStandIn := exprs[m.Value]
			if !isStandIn || !IsRegexp(m.Type) {
				continue
			}
			compiled, err := NewMatcher(m.Type, m.Name, value)
			if err != nil {
				return err
			}
			selector.LabelMatchers[i] = compiled
			left--
		}
		if !slices.ContainsFunc(selector.LabelMatchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
			valid = false // The parser refuses {a=~".*"}, and has not seen that.
		}
		return nil
	})
	return valid && left == 0
}

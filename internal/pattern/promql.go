package pattern

import (
	"iter"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

// AddMatchers adds the expressions of the matchers in a query or a selector. It must come before parsing, which compiles them.
func (t *Tally) AddMatchers(text string) error {
	for _, expr := range matcherExpressions(text) {
		if err := t.Add(expr); err != nil {
			return err
		}
	}
	return nil
}

// matcherExpressions gives the regular expression of each matcher in a text, with the string that holds it. It leaves a bad
// string to the parser.
func matcherExpressions(text string) iter.Seq2[parser.Item, string] {
	return func(yield func(parser.Item, string) bool) {
		if !strings.Contains(text, "~") {
			return
		}
		var item parser.Item
		for lex, isNext := parser.Lex(text), false; item.Typ != parser.EOF && item.Typ != parser.ERROR; {
			lex.NextItem(&item)
			if item.Typ == parser.COMMENT {
				continue
			}
			if isNext && item.Typ == parser.STRING {
				if expr, err := strutil.Unquote(item.Val); err == nil && !yield(item, expr) {
					return
				}
			}
			isNext = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX
		}
	}
}

// AddCalls adds the expressions that a query compiles while it runs.
func (t *Tally) AddCalls(expr parser.Expr) (err error) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "label_replace" {
			parser.Inspect(call.Args[4], func(arg parser.Node, _ []parser.Node) error {
				if s, ok := arg.(*parser.StringLiteral); ok {
					err = t.Add(s.Val)
				}
				return nil
			})
		}
		return err
	})
	return err
}

package pattern

import (
	"cmp"
	"iter"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

// A written is the string that holds a matcher's regular expression.
type written struct {
	parser.Item
	label string // as it is written
	expr  string
}

// matcherExpressions gives the regular expression of each matcher in a text. It leaves a bad string to the parser.
func matcherExpressions(text string) iter.Seq[written] {
	return func(yield func(written) bool) {
		if !strings.Contains(text, "~") {
			return
		}
		var label, operator, item parser.Item
		for lex := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
			lex.NextItem(&item)
			if item.Typ == parser.COMMENT {
				continue
			}
			if item.Typ == parser.STRING && (operator.Typ == parser.EQL_REGEX || operator.Typ == parser.NEQ_REGEX) {
				if expr, err := strutil.Unquote(item.Val); err == nil && !yield(written{item, label.Val, expr}) {
					return
				}
			}
			label = operator
			operator = item
		}
	}
}

// callWeight is how many times a range under (?i) counts in a call. Each run compiles it again, and cannot be interrupted.
const callWeight = 25

// AddCalls adds the expressions that a query compiles while it runs.
func (t *Tally) AddCalls(expr parser.Expr) (err error) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "label_replace" {
			parser.Inspect(call.Args[4], func(arg parser.Node, _ []parser.Node) error {
				if s, ok := arg.(*parser.StringLiteral); ok {
					err = cmp.Or(t.Add(s.Val), t.add((callWeight-1)*foldEffort(s.Val)))
				}
				return nil
			})
		}
		return err
	})
	return err
}

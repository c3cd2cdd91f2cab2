package ruleset

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// Carried returns the labels in which the rule's results may differ, if the series of one selector differ only in the given ones.
// Selectors are numbered as in Windows.
func (r *Rule) Carried(selector int, names []string) []string {
	names = slices.Clone(names)
	expr, err := parseExpr(r.Query)
	if err != nil {
		return names
	}
	eachRead(expr, func(s *parser.VectorSelector, path []parser.Node) {
		if selector == 0 {
			names = slices.DeleteFunc(names, func(name string) bool {
				return slices.ContainsFunc(s.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == name && m.Type == labels.MatchEqual })
			})
			var node parser.Node = s
			for _, parent := range slices.Backward(path) {
				names, node = carriedBy(parent, node, names), parent
			}
		}
		selector--
	})
	return slices.DeleteFunc(names, r.Labels.Has)
}

// carriedBy takes Carried from an operand to its operation. It may change names.
func carriedBy(operation, operand parser.Node, names []string) []string {
	switch e := operation.(type) {
	case *parser.AggregateExpr:
		if slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, e.Op) {
			return names
		}
		return sift(names, e.Grouping, !e.Without)
	case *parser.BinaryExpr:
		return carriedByMatch(e, operand == e.LHS, names)
	case *parser.Call:
		return carriedByCall(e, names)
	}
	return names
}

func carriedByMatch(e *parser.BinaryExpr, isLeft bool, names []string) []string {
	m := e.VectorMatching
	switch {
	case m == nil, e.Op == parser.LOR, e.Op.IsSetOperator() && isLeft:
		return names
	case m.Card == parser.CardManyToOne:
		return sift(names, m.Include, !isLeft)
	case m.Card == parser.CardOneToMany:
		return sift(names, m.Include, isLeft)
	case isLeft:
		return sift(names, m.MatchingLabels, m.On)
	}
	return nil
}

func carriedByCall(e *parser.Call, names []string) []string {
	switch e.Func.Name {
	case "scalar", "absent", "absent_over_time":
		return nil
	case "label_replace", "label_join":
		if slices.ContainsFunc(e.Args[3:], func(arg parser.Expr) bool { return slices.Contains(names, literalOf(arg)) }) {
			return append(names, literalOf(e.Args[1]))
		}
	}
	return names
}

// literalOf returns the value of a string, which may stand in parentheses.
func literalOf(arg parser.Expr) (text string) {
	parser.Inspect(arg, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.StringLiteral); ok {
			text = s.Val
		}
		return nil
	})
	return text
}

// sift keeps the names that a list has, or else those that it lacks.
func sift(names, list []string, keepListed bool) []string {
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(list, name) != keepListed })
}

// Package block recognises the queries that an operator has blocked, however they are spelled. It has no I/O.
package block

import (
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/shared/split"
)

// ErrBlocked is of no fault.Kind, so a client gets 422 and a rule does not try again.
var ErrBlocked = errors.New("an operator has blocked this query; `tidemark queries unblock` lets it run again")

// A Query is a blocked one.
type Query struct {
	// Text is equal for queries that differ only in spacing, comments, quotes, units, the case of keywords, needless parentheses,
	// the way that a metric is named, or the order of matchers and of grouping labels.
	Text string
	// word is in each spelling that has no escapes.
	word string
}

// Parse returns the query that a text spells. It takes experimental functions, since some gateway may.
func Parse(text string) (Query, error) {
	expr, err := split.Parse(parser.NewParser(parser.Options{EnableExperimentalFunctions: true}), text)
	if err != nil {
		return Query{}, err
	}
	var q Query
	q.Text = pattern.Print(q.respell(expr))
	return q, nil
}

// IsStoredAs reports whether a text is q's, from this release or from 0.6.0, which spelled a few queries otherwise.
func (q Query) IsStoredAs(text string) bool {
	if stored, err := Parse(text); err == nil {
		return stored.Text == q.Text
	}
	return strings.ReplaceAll(text, `"`, "") == strings.ReplaceAll(q.Text, `"`, "") // as in sum by (nan)
}

func (q *Query) respell(expr parser.Expr) parser.Expr {
	switch e := expr.(type) {
	case *parser.ParenExpr:
		return q.respell(e.Expr)
	case *parser.VectorSelector:
		factorAll(e.LabelMatchers)
		pattern.Respell(e)
		q.chooseWord(e.LabelMatchers)
		respellOffset(&e.OriginalOffset, &e.OriginalOffsetExpr)
	case *parser.MatrixSelector:
		e.VectorSelector = q.respell(e.VectorSelector)
		respellRange(&e.Range, &e.RangeExpr)
	case *parser.NumberLiteral:
		e.Duration = false
	case *parser.SubqueryExpr:
		e.Expr = q.operand(e.Expr)
		respellRange(&e.Range, &e.RangeExpr)
		respellRange(&e.Step, &e.StepExpr)
		respellOffset(&e.OriginalOffset, &e.OriginalOffsetExpr)
	case *parser.UnaryExpr:
		e.Expr = q.operand(e.Expr)
	case *parser.Call:
		for i, arg := range e.Args {
			e.Args[i] = q.respell(arg)
		}
	case *parser.AggregateExpr:
		e.Param = q.respell(e.Param)
		e.Expr = q.respell(e.Expr)
		e.Grouping = asSet(e.Grouping)
	case *parser.BinaryExpr:
		e.LHS = q.operand(e.LHS)
		e.RHS = q.operand(e.RHS)
		if m := e.VectorMatching; m != nil {
			m.MatchingLabels = asSet(m.MatchingLabels)
			m.Include = asSet(m.Include)
		}
	}
	return expr
}

// operand puts each operation in parentheses, so that `a + b * c` and `a + (b * c)` print alike, and `(a + b) * c` does not.
func (q *Query) operand(expr parser.Expr) parser.Expr {
	expr = q.respell(expr)
	switch e := expr.(type) {
	case *parser.BinaryExpr, *parser.UnaryExpr:
		return &parser.ParenExpr{Expr: expr}
	case *parser.VectorSelector:
		if e.OriginalOffsetExpr != nil { // An operator that follows would count as part of the offset.
			return &parser.ParenExpr{Expr: expr}
		}
	case *parser.NumberLiteral:
		if math.Signbit(e.Val) || math.IsInf(e.Val, 1) { // These print with a sign.
			return &parser.ParenExpr{Expr: expr}
		}
	}
	return expr
}

func asSet(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// factorAll factors the regular expressions that the parser has left alone. Whether the parser factors one depends on its quotes.
func factorAll(matchers []*labels.Matcher) {
	for i, m := range matchers {
		if pattern.IsRegexp(m.Type) {
			matchers[i] = &labels.Matcher{Type: m.Type, Name: m.Name, Value: pattern.FactorExpression(m.Value)}
		}
	}
}

// chooseWord passes over regular expressions, since no client sends a factored one such as (?:a-|b-)[^-]+.
func (q *Query) chooseWord(matchers []*labels.Matcher) {
	for _, m := range matchers {
		if !pattern.IsRegexp(m.Type) && len(m.Value) > len(q.word) {
			q.word = m.Value
		}
	}
}

// Queries is the blocked queries of one tenant.
type Queries []Query

// NewQueries returns a tenant's.
func NewQueries(all []Query) Queries { return all }

// Has reports whether a text spells one of the queries. It parses only a text that has the word of one.
func (all Queries) Has(text string) bool {
	if len(all) == 0 {
		return false
	}
	hasEscapes := strings.Contains(text, `\`)
	if !hasEscapes && !slices.ContainsFunc(all, func(q Query) bool { return strings.Contains(text, q.word) }) {
		return false
	}
	asked, err := Parse(text)
	return err == nil && slices.ContainsFunc(all, func(q Query) bool { return q.Text == asked.Text })
}

// Listed is a blocked query of some tenant.
type Listed struct {
	Tenant string `json:"tenant"`
	Query  string `json:"query"`
	// Rules have the query as their expression, so they fail. Only the reply to a block has them. Each is "namespace/group/name".
	Rules []string `json:"rules,omitempty"`
}

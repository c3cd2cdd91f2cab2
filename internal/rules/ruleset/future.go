package ruleset

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
)

// maxExpanded is the most rules in one query of FutureSeries. A selector past them reads what is stored.
const maxExpanded = 64

// FutureSeries returns an instant query for the series that the recording rules would give a selector now, though they have not
// run yet. Only the labels of its result count. Windows and offsets within those rules read what is stored.
func (x Index) FutureSeries(matchers []*labels.Matcher) string {
	f := future{index: x}
	return pattern.Escape(f.selector(&parser.VectorSelector{LabelMatchers: matchers}, nil).String())
}

type future struct {
	index Index
	count int // of the rules expanded
}

// verbatim is an expression that prints as some text.
type verbatim struct {
	parser.Expr
	text string
}

func (v verbatim) String() string { return v.text }

// rewrite expands the plain selectors of an expression, which is within those of some rules.
func (f *future) rewrite(expr parser.Expr, within []*Rule) parser.Expr {
	switch e := expr.(type) {
	case *parser.VectorSelector:
		if e.OriginalOffset == 0 && e.Timestamp == nil {
			return f.selector(e, within)
		}
	case *parser.AggregateExpr:
		e.Param = f.rewrite(e.Param, within)
		e.Expr = f.rewrite(e.Expr, within)
	case *parser.BinaryExpr:
		e.LHS = f.rewrite(e.LHS, within)
		e.RHS = f.rewrite(e.RHS, within)
	case *parser.ParenExpr:
		e.Expr = f.rewrite(e.Expr, within)
	case *parser.UnaryExpr:
		e.Expr = f.rewrite(e.Expr, within)
	case *parser.Call:
		for i, arg := range e.Args {
			givesLabels := e.Func.Name == "absent" || (e.Func.Name == "info" && i > 0) // by its matchers
			if !givesLabels {
				e.Args[i] = f.rewrite(arg, within)
			}
		}
	}
	return expr
}

func (f *future) selector(v *parser.VectorSelector, within []*Rule) parser.Expr {
	var writers []*Rule
	others := slices.Clip(v.LabelMatchers)
	for _, metric := range slices.Sorted(slices.Values(f.index.metricsOf(v.LabelMatchers))) {
		recording := slices.DeleteFunc(f.index.Writers(metric, v.LabelMatchers), func(w *Rule) bool { return w.Alerting })
		if len(recording) > 0 {
			writers = append(writers, recording...)
			others = append(others, labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, metric))
		}
	}
	isCycle := slices.ContainsFunc(writers, func(w *Rule) bool { return slices.Contains(within, w) })
	if len(writers) == 0 || isCycle || f.count+len(writers) > maxExpanded {
		return v
	}
	f.count += len(writers)
	var parts []string
	for _, w := range writers {
		parts = append(parts, ByName(matching(f.recorded(w, within), v.LabelMatchers)))
	}
	if nameMatcher(v.LabelMatchers).Type != labels.MatchEqual {
		parts = append(parts, ByName(Selector{Matchers: others}.String()))
	}
	return verbatim{v, WithoutByName(strings.Join(parts, " or "))}
}

// recorded returns a query for the series that a rule records.
func (f *future) recorded(w *Rule, within []*Rule) string {
	query := w.Query
	if expr, err := parseExpr(w.Query); err == nil {
		query = pattern.PrintAs(expr, func() string { return f.rewrite(expr, append(slices.Clip(within), w)).String() })
		if expr.Type() == parser.ValueTypeScalar {
			query = fmt.Sprintf("vector(%s)", query)
		}
	}
	query = withLabel(query, model.MetricNameLabel, w.Name)
	w.Labels.Range(func(l labels.Label) { query = withLabel(query, l.Name, l.Value) })
	return query
}

// matching keeps the series of a query that agree with some matchers. It passes over those of the metric's name.
func matching(query string, matchers []*labels.Matcher) string {
	const mark = "__matches__"
	for _, m := range matchers {
		if m.Name == model.MetricNameLabel {
			continue
		}
		expr := m.Value
		if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
			expr = regexp.QuoteMeta(m.Value)
		}
		operator := "and"
		if m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp {
			operator = "unless"
		}
		marked := fmt.Sprintf(`label_replace(%s, %q, "1", %q, %q)`, query, mark, m.Name, expr)
		query = withLabel(fmt.Sprintf("%s %s on(%s) %s", marked, operator, mark, withLabel("vector(1)", mark, "1")), mark, "")
	}
	return query
}

package ruleset

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// Lookback is how long a sample with no stale marker after it stays in answers, in milliseconds.
const Lookback = 5 * 60_000

// Window is what one selector reads: the samples in (t+Start, t+End] for an evaluation at t, or in (Start, End] if it is Pinned by @.
type Window struct {
	Matchers   []*labels.Matcher
	Start, End int64
	Pinned     bool
	IsRange    bool // as a range selector is, or any within a subquery
}

// Windows returns the window of each of the rule's selectors.
func (r *Rule) Windows() (windows []Window) {
	expr, err := parseExpr(r.Query)
	if err == nil {
		expr, err = promql.PreprocessExpr(expr, time.UnixMilli(0), time.UnixMilli(0), 0) // works out durations such as [2 * 1m]
	}
	if err != nil { // Each evaluation will show it.
		return nil
	}
	eachRead(expr, func(s *parser.VectorSelector, path []parser.Node) { windows = append(windows, windowOf(s, path)) })
	return windows
}

func windowOf(s *parser.VectorSelector, path []parser.Node) Window {
	w := Window{Matchers: s.LabelMatchers}
	length := Lookback * time.Millisecond
	if len(path) > 0 {
		if matrix, ok := path[len(path)-1].(*parser.MatrixSelector); ok {
			length = matrix.Range
			w.IsRange = true
		}
	}
	anchored := false // An @ makes the subqueries around it irrelevant.
	extend := func(length, offset time.Duration, at *int64, startOrEnd parser.ItemType) {
		w.Start -= (length + offset).Milliseconds()
		w.End -= offset.Milliseconds()
		anchored = at != nil || startOrEnd != 0
		w.Pinned = at != nil && startOrEnd == 0
		if w.Pinned {
			w.Start += *at
			w.End += *at
		}
	}
	extend(length, s.OriginalOffset, s.Timestamp, s.StartOrEnd)
	for _, node := range slices.Backward(path) {
		if sub, ok := node.(*parser.SubqueryExpr); ok && !anchored {
			extend(sub.Range, sub.OriginalOffset, sub.Timestamp, sub.StartOrEnd)
			w.IsRange = true
		}
	}
	return w
}

// Sources returns the rules whose series a selector may read, with or without a metric's name, and how many rules it examined.
// Unlike Inputs it also goes by the labels that an expression can give, so `sum({team="a"})` does not read itself.
func (x Index) Sources(matchers []*labels.Matcher) (sources []*Rule, examined int) {
	candidates := x.selectionOf(matchers).rules
	for _, r := range candidates {
		lacks := func(m *labels.Matcher) bool {
			search := labelSearch{index: x, name: m.Name, rulesLeft: maxCompared}
			return !m.Matches("") && !search.inRule(r)
		}
		if r.isReadBy(matchers) && !slices.ContainsFunc(matchers, lacks) {
			sources = append(sources, r)
		}
	}
	return sources, len(candidates)
}

// labelSearch finds whether a result may have a label. In doubt it may.
type labelSearch struct {
	index     Index
	name      string
	rulesLeft int
}

func (s *labelSearch) inRule(r *Rule) bool {
	s.rulesLeft--
	isSet := s.name == model.MetricNameLabel || r.Labels.Get(s.name) != ""
	if isSet || s.rulesLeft < 0 {
		return true
	}
	if r.Alerting && (s.name == labels.AlertName || s.name == "alertstate") {
		return true
	}
	expr, err := parseExpr(r.Query)
	return err != nil || s.inExpr(expr)
}

func (s *labelSearch) inExpr(expr parser.Expr) bool {
	if expr.Type() == parser.ValueTypeScalar {
		return false
	}
	switch e := expr.(type) {
	case *parser.StringLiteral: // as in label_replace and count_values
		return e.Val == s.name
	case *parser.VectorSelector:
		recorded := s.index.byMetric[e.Name]
		return len(recorded) == 0 || slices.ContainsFunc(recorded, s.inRule)
	case *parser.AggregateExpr:
		isListed := slices.Contains(e.Grouping, s.name)
		keepsAll := e.Param != nil && e.Op != parser.QUANTILE // as topk does; count_values adds a label
		if !keepsAll && isListed == e.Without {
			return false
		}
	case *parser.Call:
		if e.Func.Name == "info" {
			return true
		}
	}
	for child := range parser.ChildrenIter(expr) {
		if s.inExpr(child.(parser.Expr)) {
			return true
		}
	}
	return false
}

// Precedes reports whether r stands before another rule in one group.
func (r *Rule) Precedes(other *Rule) bool {
	return r.Group == other.Group && r.position < other.position
}

// Output returns a selector of all series that the rule may write, but for ALERTS_FOR_STATE.
func (r *Rule) Output() Selector {
	equal := func(name, value string) *labels.Matcher { return labels.MustNewMatcher(labels.MatchEqual, name, value) }
	matchers := []*labels.Matcher{equal(model.MetricNameLabel, r.metric())}
	if r.Alerting {
		return Selector{Matchers: append(matchers, equal(labels.AlertName, r.Name))}
	}
	r.Labels.WithoutEmpty().Range(func(l labels.Label) { matchers = append(matchers, equal(l.Name, l.Value)) })
	return Selector{Matchers: matchers}
}

// MayOwn reports whether a series has the rule's name and fixed labels.
func (r *Rule) MayOwn(series labels.Labels) bool {
	name := series.Get(model.MetricNameLabel)
	if r.Alerting {
		if name != AlertsMetric && name != ForStateMetric {
			return false
		}
		name = series.Get(labels.AlertName)
	}
	return name == r.Name && r.MayWrite(series)
}

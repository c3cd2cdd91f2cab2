package ruleset

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// These bound the cost of an inlined query. A query past them cannot be inlined.
const (
	maxInlined       = 64               // rules in one query
	maxInlinedWindow = 24 * 60 * 60_000 // in milliseconds
)

// Progress returns the time of a recording rule's latest stored samples, and whether a reader lacks later ones.
type Progress func(*Rule) (sampledAt int64, behind bool)

// Inline returns a copy of r that does not need the results which recording rules have yet to store. It reads their series as far
// as they are stored, and evaluates their expressions for later times. until is the last time that r is queried for.
//
// The copy's result is close to r's, but not equal: an expression is evaluated up to an interval away from its rule's times.
//
// ok is false if some selector still lacks those results, as that of a rule which reads itself. The rest of the query would go
// on without it, so that `time() - last_seen` would grow. No alert may come of such a copy.
func (x Index) Inline(r *Rule, until int64, progress Progress) (_ *Rule, ok bool) {
	inlined := *r
	inlined.Selectors = nil
	in := inliner{index: x, progress: progress, until: until, result: &inlined}
	inlined.Query = in.query(r, scope{lag: r.Group.WrittenOffset()})
	return &inlined, !in.isPartial
}

type inliner struct {
	index    Index
	progress Progress
	until    int64
	result   *Rule // gets the selectors that remain
	count    int   // of the rules inlined
	// isPartial says that a selector could not be inlined.
	isPartial bool
}

// scope is what surrounds a part of an inlined query.
type scope struct {
	rules  []*Rule // whose expressions it is in
	window int64   // the sum of the windows that it is in
	lag    int64   // how far it is behind the present, by the written query_offset of those rules and by selectors' offsets
}

// verbatim is an expression that prints as some text.
type verbatim struct {
	parser.Expr
	text string
}

func (v verbatim) String() string { return v.text }

// query returns a rule's expression as an instant vector.
func (in *inliner) query(r *Rule, s scope) string {
	expr, err := parseExpr(r.Query)
	if err != nil {
		return r.Query
	}
	in.result.Stepwise = in.result.Stepwise && r.Stepwise
	s.rules = append(slices.Clip(s.rules), r)
	if expr.Type() == parser.ValueTypeScalar {
		return fmt.Sprintf("vector(%s)", in.rewrite(expr, s))
	}
	return in.rewrite(expr, s).String()
}

func (in *inliner) rewrite(expr parser.Expr, s scope) parser.Expr {
	switch e := expr.(type) {
	case *parser.VectorSelector:
		return in.selector(e, e, 0, s)
	case *parser.MatrixSelector:
		return in.selector(e, e.VectorSelector.(*parser.VectorSelector), e.Range.Milliseconds(), s)
	case *parser.SubqueryExpr:
		s.window += e.Range.Milliseconds()
		e.Expr = in.rewrite(e.Expr, s)
	case *parser.AggregateExpr:
		e.Param = in.rewrite(e.Param, s)
		e.Expr = in.rewrite(e.Expr, s)
	case *parser.BinaryExpr:
		e.LHS = in.rewrite(e.LHS, s)
		e.RHS = in.rewrite(e.RHS, s)
	case *parser.ParenExpr:
		e.Expr = in.rewrite(e.Expr, s)
	case *parser.UnaryExpr:
		e.Expr = in.rewrite(e.Expr, s)
	case *parser.Call:
		implied := absentLabels(e)
		operands := e.Args
		if e.Func.Name == "info" { // Its second argument must stay a list of matchers.
			operands = e.Args[:1]
			in.result.Selectors = append(in.result.Selectors, Selector{infoSelector(e).LabelMatchers, s.window})
		}
		for i, arg := range operands {
			e.Args[i] = in.rewrite(arg, s)
		}
		return verbatim{e, withLabels(e.String(), implied)}
	}
	return expr
}

// selector rewrites expr, which is v with a window or, if that is 0, without.
func (in *inliner) selector(expr parser.Expr, v *parser.VectorSelector, window int64, s scope) parser.Expr {
	s.window += window
	s.lag += max(v.OriginalOffset.Milliseconds(), 0)
	metrics, writers, cut := in.behind(v.LabelMatchers)
	isStored := len(writers) == 0 || in.until-v.OriginalOffset.Milliseconds() <= cut
	if isStored {
		in.result.Selectors = append(in.result.Selectors, Selector{v.LabelMatchers, s.window})
		return expr
	}
	isCycle := slices.ContainsFunc(writers, func(w *Rule) bool { return slices.Contains(s.rules, w) })
	if isCycle || in.count+len(writers) > maxInlined || s.window > maxInlinedWindow {
		in.isPartial = true
		return expr
	}
	in.count += len(writers)
	series := in.series(v.LabelMatchers, metrics, writers, cut, s)
	switch {
	case window > 0:
		return verbatim{expr, sampled(series, writers[0].Group, window, *v)}
	case v.OriginalOffset != 0 || v.Timestamp != nil || v.StartOrEnd != 0:
		return verbatim{expr, latest(series, writers[0].Group, *v)}
	}
	return verbatim{expr, series}
}

// behind returns the selected metrics that some rule is behind with, all rules that record those, and the time up to which all are stored.
func (in *inliner) behind(matchers []*labels.Matcher) (metrics []string, writers []*Rule, cut int64) {
	cut = in.until
	for _, metric := range slices.Sorted(slices.Values(in.index.metricsOf(matchers))) {
		recording := slices.DeleteFunc(in.index.Writers(metric, matchers), func(w *Rule) bool { return w.Alerting })
		anyBehind := false
		for _, w := range recording {
			if sampledAt, behind := in.progress(w); behind {
				cut = min(cut, sampledAt)
				anyBehind = true
			}
		}
		if anyBehind {
			metrics = append(metrics, metric)
			writers = append(writers, recording...)
		}
	}
	return metrics, writers, cut
}

// series returns a query for what some matchers will select once the writers have gone past cut.
func (in *inliner) series(matchers []*labels.Matcher, metrics []string, writers []*Rule, cut int64, s scope) string {
	afterCut := fmt.Sprintf("on() (vector(time()) > %.3f)", seconds(cut))
	var parts []string
	for _, w := range writers {
		parts = append(parts, fmt.Sprintf("(%s and %s)", matching(in.recorded(w, s), matchers), afterCut))
	}
	others := slices.Clip(matchers)
	for _, metric := range metrics {
		// A sender may write the same metric. Its series have samples after the cut.
		stored := Selector{Matchers: append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric))}
		parts = append(parts, fmt.Sprintf("(%[1]s unless (timestamp(%[1]s) <= %.3[2]f and %[3]s))", stored, seconds(cut), afterCut))
		others = append(others, labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, metric))
	}
	hasOneName := slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual })
	if hasOneName {
		return "(" + strings.Join(parts, " or ") + ")"
	}
	parts = append(parts, Selector{Matchers: others}.String())
	for i, part := range parts {
		parts[i] = ByName(part)
	}
	return withLabel(strings.Join(parts, " or "), nameLabel, "")
}

// recorded returns a query for the series that a rule records.
func (in *inliner) recorded(w *Rule, s scope) string {
	further := w.Group.WrittenOffset() - s.lag
	s.lag = max(s.lag, w.Group.WrittenOffset())
	query := in.query(w, s)
	if further > 0 { // Later samples may not have come yet.
		query = latest(query, w.Group, parser.VectorSelector{OriginalOffset: time.Duration(further) * time.Millisecond})
	}
	return "(" + withLabels(withLabel(query, model.MetricNameLabel, w.Name), w.Labels) + ")"
}

// sampled returns a subquery with the modifiers of v. It has as many steps as the group has evaluations in that window.
func sampled(query string, g *Group, window int64, v parser.VectorSelector) string {
	phase := ((g.Grid.Phase-g.Offset)%g.Grid.Interval + g.Grid.Interval) % g.Grid.Interval
	modifiers := parser.VectorSelector{Timestamp: v.Timestamp, StartOrEnd: v.StartOrEnd, OriginalOffset: v.OriginalOffset + time.Duration(phase)*time.Millisecond}
	return fmt.Sprintf("(%s)[%dms:%dms]%s", query, window, g.Grid.Interval, &modifiers)
}

// latest applies the modifiers of v to a query.
func latest(query string, g *Group, v parser.VectorSelector) string {
	return fmt.Sprintf("last_over_time(%s)", sampled(query, g, g.Grid.Interval, v))
}

// matching keeps the series of a query that agree with some matchers. It passes over those of the metric's name.
func matching(query string, matchers []*labels.Matcher) string {
	const mark = "__matches__"
	for _, m := range matchers {
		if m.Name == model.MetricNameLabel {
			continue
		}
		pattern := m.Value
		if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
			pattern = regexp.QuoteMeta(m.Value)
		}
		operator := "and"
		if m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp {
			operator = "unless"
		}
		marked := fmt.Sprintf(`label_replace(%s, %q, "1", %q, %q)`, query, mark, m.Name, pattern)
		query = withLabel(fmt.Sprintf("%s %s on(%s) %s", marked, operator, mark, withLabel("vector(1)", mark, "1")), mark, "")
	}
	return query
}

// absentLabels returns the labels that `absent` or `absent_over_time` takes from its selector: those with one matcher, an equality.
func absentLabels(call *parser.Call) labels.Labels {
	if !strings.HasPrefix(call.Func.Name, "absent") {
		return labels.EmptyLabels()
	}
	arg := call.Args[0]
	for paren, ok := arg.(*parser.ParenExpr); ok; paren, ok = arg.(*parser.ParenExpr) {
		arg = paren.Expr
	}
	if window, ok := arg.(*parser.MatrixSelector); ok {
		arg = window.VectorSelector
	}
	v, ok := arg.(*parser.VectorSelector)
	if !ok {
		return labels.EmptyLabels()
	}
	b := labels.NewBuilder(labels.EmptyLabels())
	seen := map[string]bool{model.MetricNameLabel: true}
	for _, m := range v.LabelMatchers {
		if m.Type == labels.MatchEqual && !seen[m.Name] {
			b.Set(m.Name, m.Value)
			seen[m.Name] = true
		} else {
			b.Del(m.Name)
		}
	}
	return b.Labels()
}

const nameLabel = "__metric__"

// ByName copies the metric's name to another label, since `and`, `or` and `unless` ignore __name__.
func ByName(query string) string {
	return fmt.Sprintf(`label_replace(%s, %q, "$1", "__name__", "(.*)")`, query, nameLabel)
}

func withLabels(query string, lset labels.Labels) string {
	lset.Range(func(l labels.Label) { query = withLabel(query, l.Name, l.Value) })
	return query
}

// withLabel removes the label if the value is empty.
func withLabel(query, name, value string) string {
	return fmt.Sprintf(`label_replace(%s, %q, %q, "", "")`, query, name, strings.ReplaceAll(value, "$", "$$"))
}

func seconds(millis int64) float64 { return float64(millis) / 1000 }

package ruleset

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/delta"
)

// counterCall rewrites a function of counters, such as rate, of a window. Over a subquery it would take deltas for running totals.
// So the subquery has only the other series, and the deltas are summed beside it, as delta.Function does.
func (in *inliner) counterCall(call *parser.Call, arg *parser.MatrixSelector, s scope) parser.Expr {
	v, window := arg.VectorSelector.(*parser.VectorSelector), arg.Range.Milliseconds()
	s.counters++
	p, ok := in.pendingOf(v, window, s)
	if !ok {
		return call
	}
	totals := p.series(withMatcher(v.LabelMatchers, labels.MatchNotEqual, delta.Label, delta.Value))
	var ofDeltas string
	switch call.Func.Name {
	case "resets":
		ofDeltas = p.overDeltas("count_over_time", *v, window) + " * 0"
	case "increase":
		ofDeltas = p.overDeltas("sum_over_time", *v, window)
	default:
		ofDeltas = fmt.Sprintf("%s / %.3f", p.overDeltas("sum_over_time", *v, window), seconds(window))
	}
	return verbatim{call, fmt.Sprintf("(%s(%s) or %s)", call.Func.Name, sampled(totals, p.writers[0].Group, window, *v), ofDeltas)}
}

// overDeltas returns a query that applies a function to v's stored deltas and to those yet to be recorded, and adds the two.
func (p pending) overDeltas(function string, v parser.VectorSelector, window int64) string {
	const mark = "__stored__"
	matchers := withMatcher(v.LabelMatchers, labels.MatchEqual, delta.Label, delta.Value)
	stored := parser.VectorSelector{LabelMatchers: matchers, Timestamp: v.Timestamp, StartOrEnd: v.StartOrEnd, OriginalOffset: v.OriginalOffset}
	parts := []string{withLabel(fmt.Sprintf("%s(%s)", function, windowOf(stored, window)), mark, "1")}
	for i, w := range p.writers {
		// A writer may have stored results after the cut, which must not count twice.
		result := parser.VectorSelector{
			LabelMatchers:  withMatcher(matchers, labels.MatchEqual, model.MetricNameLabel, w.Name),
			OriginalOffset: -samplePhase(w.Group),
		}
		unstored := fmt.Sprintf("%s and %s unless count_over_time(%s)",
			matching(p.queries[i], matchers), p.afterCut(), windowOf(result, w.Group.Grid.Interval))
		parts = append(parts, fmt.Sprintf("%s(%s)", function, sampled(unstored, w.Group, window, v)))
	}
	return fmt.Sprintf("sum without (%s) (%s)", mark, strings.Join(parts, " or "))
}

func windowOf(v parser.VectorSelector, millis int64) *parser.MatrixSelector {
	return &parser.MatrixSelector{VectorSelector: &v, Range: time.Duration(millis) * time.Millisecond}
}

func withMatcher(matchers []*labels.Matcher, kind labels.MatchType, name, value string) []*labels.Matcher {
	return append(slices.Clip(matchers), labels.MustNewMatcher(kind, name, value))
}

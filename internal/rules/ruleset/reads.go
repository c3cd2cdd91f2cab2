package ruleset

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/shared/split"
)

// eachRead visits the selectors of all that an expression reads. The second argument of info is none: info(x, {version="7"})
// reads target_info, and not every metric with that label.
func eachRead(expr parser.Expr, visit func(s *parser.VectorSelector, path []parser.Node)) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok && !split.NamesInfoLabels(s, path) {
			visit(s, path)
		}
		if call, ok := node.(*parser.Call); ok && call.Func.Name == "info" {
			visit(infoSelector(call), append(slices.Clip(path), call))
		}
		return nil
	})
}

// infoSelector selects all the series from which a call of info may take labels. As in Prometheus, it has the offset and the @ of
// the operand's first selector.
func infoSelector(call *parser.Call) *parser.VectorSelector {
	var first *parser.VectorSelector
	parser.Inspect(call.Args[0], func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok && first == nil {
			first = s
		}
		return nil
	})
	info := new(parser.VectorSelector)
	if first != nil {
		info = &parser.VectorSelector{OriginalOffset: first.OriginalOffset, Timestamp: first.Timestamp, StartOrEnd: first.StartOrEnd}
	}
	for _, ms := range parser.ExtractSelectors(&parser.Call{Args: call.Args[1:]}) {
		info.LabelMatchers = slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
	}
	if len(info.LabelMatchers) == 0 {
		info.LabelMatchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info")}
	}
	return info
}

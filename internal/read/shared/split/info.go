package split

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// InfoName is of the function that takes the place of info. The parser does not know it. Prometheus' own chooses its info series
// while it runs, so no summary could hold them. This one has them as a second operand, as a join has:
//
//	tidemark_info(x, timestamp(target_info))
const InfoName = "tidemark_info"

// Info is what the second argument of a call of info asks for.
type Info struct {
	Names []*labels.Matcher // select the info metrics
	Data  []*labels.Matcher // the others, which also name the labels to add
}

// OfOneMetric reports whether all info series have the same name. If not, they are read as samples, since timestamp drops their names.
func (i Info) OfOneMetric() bool {
	return slices.ContainsFunc(i.Names, func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual })
}

func newInfo(args parser.Expressions) (info Info) {
	for _, m := range slices.Concat(parser.ExtractSelectors(&parser.Call{Args: args[1:]})...) {
		if m.Name == model.MetricNameLabel {
			info.Names = append(info.Names, m)
		} else {
			info.Data = append(info.Data, m)
		}
	}
	isPositive := func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp }
	if len(info.Names) == 0 {
		info.Names = append(info.Names, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info"))
	} else if !slices.ContainsFunc(info.Names, isPositive) {
		info.Names = append(info.Names, labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+_info"))
	}
	return info
}

// joinInfos turns each call of info under node into one of InfoName, and records it in infos.
func joinInfos(node parser.Node, t Times, infos map[*parser.Function]Info) error {
	if call, ok := node.(*parser.Call); ok && call.Func.Name == "info" {
		operand, err := t.preprocess(new(Query).bind(call.Args[0], nil))
		if err != nil {
			return err
		}
		info := newInfo(call.Args)
		matchers := slices.Concat(info.Names, info.Data, keptMatchers(operand, model.JobLabel), keptMatchers(operand, model.InstanceLabel))
		selector := &parser.VectorSelector{LabelMatchers: matchers, PosRange: call.PosRange}
		if all := references(operand, reference{}); len(slices.Compact(all)) == 1 {
			all[0].applyTo(selector)
		}
		times := &parser.Call{Func: parser.Functions["timestamp"], Args: parser.Expressions{selector}, PosRange: call.PosRange}
		vector := parser.ValueTypeVector
		call.Func = &parser.Function{Name: InfoName, ArgTypes: []parser.ValueType{vector, vector}, ReturnType: vector}
		call.Args = parser.Expressions{call.Args[0], times}
		infos[call.Func] = info
	}
	for child := range parser.ChildrenIter(node) {
		if err := joinInfos(child, t, infos); err != nil {
			return err
		}
	}
	return nil
}

func (t Times) preprocess(expr parser.Expr) (parser.Expr, error) {
	return promql.PreprocessExpr(expr, time.UnixMilli(t.Start), time.UnixMilli(t.End), time.Duration(t.Step)*time.Millisecond)
}

// A reference is the time at which a vector is read, in milliseconds: since 1970 if it is pinned, and otherwise after each step.
type reference struct {
	pinned bool
	ms     int64
}

func (r reference) modified(at *int64, offset time.Duration) reference {
	if at != nil {
		r = reference{pinned: true, ms: *at}
	}
	r.ms -= offset.Milliseconds()
	return r
}

func (r reference) applyTo(selector *parser.VectorSelector) {
	if r.pinned {
		selector.Timestamp = &r.ms
	} else {
		selector.OriginalOffset = time.Duration(-r.ms) * time.Millisecond
	}
}

// references lists those of the vectors that make up e. Prometheus reads the info series at theirs if they agree, and otherwise at each step.
func references(e parser.Expr, outer reference) (all []reference) {
	if !hasSeries(e) {
		return nil
	}
	switch n := e.(type) {
	case *parser.VectorSelector:
		return []reference{outer.modified(n.Timestamp, n.OriginalOffset)}
	case *parser.SubqueryExpr:
		outer = outer.modified(n.Timestamp, n.OriginalOffset)
	case *parser.Call:
		if n.Func.Name == "info" {
			return references(n.Args[0], outer)
		}
	}
	for child := range parser.ChildrenIter(e) {
		all = append(all, references(child.(parser.Expr), outer)...)
	}
	if len(all) == 0 { // such as vector(1)
		return []reference{{}}
	}
	return all
}

// keptMatchers returns matchers on a label that every series of e satisfies. They narrow the info series that must be read.
func keptMatchers(e parser.Expr, label string) []*labels.Matcher {
	switch n := e.(type) {
	case *parser.VectorSelector:
		return slices.DeleteFunc(slices.Clone(n.LabelMatchers), func(m *labels.Matcher) bool { return m.Name != label })
	case *parser.AggregateExpr:
		if n.Op == parser.COUNT_VALUES || slices.Contains(n.Grouping, label) == n.Without {
			return nil
		}
	case *parser.Call:
		if slices.Contains([]string{"label_replace", "label_join", "absent", "absent_over_time", "histogram_quantiles"}, n.Func.Name) {
			return nil
		}
	}
	var operands []parser.Expr
	for child := range parser.ChildrenIter(e) {
		if operand := child.(parser.Expr); hasSeries(operand) {
			operands = append(operands, operand)
		}
	}
	if len(operands) != 1 {
		return nil
	}
	return keptMatchers(operands[0], label)
}

func hasSeries(e parser.Expr) bool {
	return e.Type() == parser.ValueTypeVector || e.Type() == parser.ValueTypeMatrix
}

// narrowInfo lets the operand of a call of InfoName say which info series are needed, if both are leaves.
func (q *Query) narrowInfo(call *parser.Call, uses []int) {
	by, isOperandLeaf := q.PartOf(call.Args[0])
	part, isInfoLeaf := q.PartOf(call.Args[1])
	if isOperandLeaf && isInfoLeaf && uses[part] == 1 {
		target := []string{model.InstanceLabel, model.JobLabel}
		q.Narrowings = append(q.Narrowings, Narrowing{Part: part, By: by, On: target, Labels: target})
	}
}

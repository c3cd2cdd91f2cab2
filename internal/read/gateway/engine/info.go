package engine

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/tenant"
)

// keptName is the label in which an info series keeps its name under timestamp. A selector asks for it by a last matcher on it.
const keptName = "__tidemark_name__"

// An infoJoin evaluates one call of info. It lies past the end of the call's arguments, as a hook does.
type infoJoin struct {
	parser.NumberLiteral
	split.Info
	byTenant bool
}

// A target is what a series has in common with its info series. With no tenant, it is that of any.
type target struct{ job, instance, tenant string }

// joiningInfos prepares the calls of info in an expression that is this evaluation's own.
func joiningInfos(expr parser.Expr, q *split.Query, byTenant bool) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		call, ok := n.(*parser.Call)
		if !ok || call.Func.Name != split.InfoName {
			return nil
		}
		j := &infoJoin{Info: q.Infos[call.Func], byTenant: byTenant}
		call.Args = parser.Expressions{call.Args[0], call.Args[1], j}[:2]
		if !j.OfOneMetric() {
			askForNames(call.Args[1])
		}
		return nil
	})
}

func askForNames(expr parser.Expr) {
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if vs, ok := n.(*parser.VectorSelector); ok {
			vs.LabelMatchers = append(slices.Clip(vs.LabelMatchers), labels.MustNewMatcher(labels.MatchEqual, keptName, ""))
		}
		return nil
	})
}

func keepNames(m promql.Matrix) promql.Matrix {
	for i, s := range m {
		m[i].Metric = labels.NewBuilder(s.Metric).Set(keptName, s.Metric.Get(model.MetricNameLabel)).Labels()
	}
	return m
}

func init() {
	promql.FunctionCalls[split.InfoName] = func(v []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		out, err := args[:3][2].(*infoJoin).join(h.Out, v[0], v[1])
		if err != nil {
			panic(err) // which is how the engine's evaluator fails
		}
		return out, nil
	}
}

// join appends one step's result to out. The values of infos are the times of their samples.
func (j *infoJoin) join(out, operand, infos promql.Vector) (promql.Vector, error) {
	byTarget := make(map[target]promql.Vector, len(infos))
	for _, s := range infos {
		t := j.targetOf(s.Metric)
		byTarget[t] = append(byTarget[t], s)
		if t.tenant != "" {
			t.tenant = ""
			byTarget[t] = append(byTarget[t], s)
		}
	}
	required := slices.ContainsFunc(j.Data, func(m *labels.Matcher) bool { return !m.Matches("") })
	b := labels.NewBuilder(labels.EmptyLabels())
	for _, s := range operand {
		if j.isInfo(s.Metric) {
			out = append(out, s)
			continue
		}
		var found promql.Vector
		if t := j.targetOf(s.Metric); t.job != "" || t.instance != "" {
			found = byTarget[t]
		}
		if len(found) == 0 && required {
			continue
		}
		found, err := j.newest(found)
		if err != nil {
			return nil, err
		}
		b.Reset(s.Metric)
		for _, info := range found {
			if err := j.addLabels(b, s.Metric, info.Metric); err != nil {
				return nil, err
			}
		}
		s.Metric = b.Labels()
		out = append(out, s)
	}
	return out, nil
}

func (j *infoJoin) targetOf(series labels.Labels) target {
	t := target{job: series.Get(model.JobLabel), instance: series.Get(model.InstanceLabel)}
	if j.byTenant {
		t.tenant = series.Get(tenant.Label)
	}
	return t
}

func (j *infoJoin) isInfo(series labels.Labels) bool {
	name := series.Get(model.MetricNameLabel)
	return !slices.ContainsFunc(j.Names, func(m *labels.Matcher) bool { return !m.Matches(name) })
}

// newest returns of each metric the series with the latest sample.
func (j *infoJoin) newest(infos promql.Vector) (kept promql.Vector, _ error) {
	if len(infos) < 2 {
		return infos, nil
	}
	latest := map[string]float64{}
	for _, s := range infos {
		name := s.Metric.Get(keptName)
		if at, seen := latest[name]; !seen || s.F > at {
			latest[name] = s.F
		}
	}
	for _, s := range infos {
		name := s.Metric.Get(keptName)
		if s.F != latest[name] {
			continue
		}
		if i := slices.IndexFunc(kept, func(o promql.Sample) bool { return o.Metric.Get(keptName) == name }); i >= 0 {
			return nil, fmt.Errorf("found duplicate series for info metric: existing %s, new %s", j.describe(kept[i]), j.describe(s))
		}
		kept = append(kept, s)
	}
	return kept, nil
}

func (j *infoJoin) describe(info promql.Sample) string {
	b := labels.NewBuilder(info.Metric).Del(keptName).Set(model.MetricNameLabel, info.Metric.Get(keptName))
	for _, m := range j.Names {
		if m.Type == labels.MatchEqual {
			b.Set(m.Name, m.Value)
		}
	}
	return fmt.Sprintf("%s @ %d", b.Labels(), int64(math.Round(info.F*1000)))
}

// addLabels gives b the data labels of an info series that its own series lacks.
func (j *infoJoin) addLabels(b *labels.Builder, own, info labels.Labels) error {
	return info.Validate(func(l labels.Label) error {
		isAsked := len(j.Data) == 0 || slices.ContainsFunc(j.Data, func(m *labels.Matcher) bool { return m.Name == l.Name })
		if !isAsked || schema.IsMetadataLabel(l.Name) || l.Name == keptName || own.Has(l.Name) {
			return nil
		}
		if added := b.Get(l.Name); added != "" && added != l.Value {
			return fmt.Errorf("conflicting label: %s", l.Name)
		}
		b.Set(l.Name, l.Value)
		return nil
	})
}

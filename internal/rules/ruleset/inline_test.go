package ruleset

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

const (
	step    = 60_000
	heldAt  = 10 * step
	lastAt  = 30 * step
	records = `{record: a, expr: 'sum by (job) (x)', labels: {k: '$1"'}}, {record: a, expr: 'sum by (job) (-x)', labels: {k: two}},
		{record: b, expr: 'x > 40'}, {record: c, expr: 'max by (job) (a) + 1'}, {record: d, expr: 'scalar(sum(x))'},
		{record: e, expr: 'x < 15', labels: {job: ""}}, {record: f, expr: 'x'}`
)

func query(t *testing.T, all []promql.Series, text string) promql.Matrix {
	answer, err := oracle.Query(all, text, leaf.Grid{Step: step, N: lastAt/step + 1}, 5*60_000)
	require.NoError(t, err, text)
	return answer.Matrix
}

// storedUntil returns what senders write up to lastAt, and what a group has recorded up to some time.
func storedUntil(t *testing.T, g *Group, until int64) (all []promql.Series) {
	for i, lset := range [][]string{{"x", "api"}, {"x", "a.b"}, {"x", ""}, {"a", "sent"}, {"z", "api"}} {
		s := promql.Series{Metric: labels.NewBuilder(labels.EmptyLabels()).Set("__name__", lset[0]).Set("job", lset[1]).Labels()}
		for at := int64(0); at <= lastAt; at += step {
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: float64(int64(20*i) + at/step)})
		}
		all = append(all, s)
	}
	for _, r := range g.Rules[:len(g.Rules)-1] {
		results := query(t, all, r.Query)
		for i := range results {
			s := &results[i]
			s.Floats = append(s.Floats, promql.FPoint{T: s.Floats[len(s.Floats)-1].T + step, F: math.Float64frombits(value.StaleNaN)})
			s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return p.T > until })
			b := labels.NewBuilder(s.Metric).Set("__name__", r.Name)
			r.Labels.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
			s.Metric = b.Labels()
		}
		all = append(all, results...)
	}
	return all
}

func inlineLast(g *Group) *Rule {
	inlined, _ := tryToInlineLast(g)
	return inlined
}

func tryToInlineLast(g *Group) (_ *Rule, ok bool) {
	return NewIndex([]*Group{g}).Inline(g.Rules[len(g.Rules)-1], lastAt, func(*Rule) (int64, bool) { return heldAt, true })
}

func TestAnInlinedQueryGivesWhatTheRecordedSeriesWill(t *testing.T) {
	for _, expr := range []string{
		`a`, `b`, `c`, `d`, `e`, `-f ^ 2`, `a{job="a.b"}`, `a{job!="api", k="two"}`, `a{job=~"a.*"}`, `a{job!~"a.*"}`, `c{job=""}`,
		`{__name__=~"b|f|z"}`, `topk(scalar(d) / 100, f)`, `f / on(job) x`, `time() - timestamp(f)`,
		`rate(c[5m])`, `sum_over_time(a[20m])`, `last_over_time(e[3m])`, `max_over_time(sum(b)[10m:2m])`,
		`f offset 3m`, `f - f offset 25m`, `delta(f[4m] offset 2m)`, `f @ 1200`,
		`absent(e{k="", job="j"})`, `absent((b{job="api"}))`, `absent_over_time(b{job="a.b"}[2m])`, `absent(c{job="p", job=~"p|q"})`,
	} {
		g := compile(t, fmt.Sprintf("%s, {alert: A, expr: %q}", records, expr))
		g.Grid.Phase = 0
		want := query(t, storedUntil(t, g, lastAt), expr)
		require.NotEmpty(t, want, expr)
		inlined, ok := tryToInlineLast(g)
		require.True(t, ok, expr)
		require.Equal(t, want.String(), query(t, storedUntil(t, g, heldAt), inlined.Query).String(), expr)
	}
}

func TestAnInlinedWindowHasOneSampleForEachEvaluation(t *testing.T) {
	g := compile(t, `{record: f, expr: vector(1)}, {alert: A, expr: "count_over_time(f[90s])"}`)
	g.Grid.Phase = 17_000
	for at, want := range map[int64]float64{17_000: 2, 46_000: 2, 47_000: 1, 76_000: 1} {
		answer, err := oracle.Query(nil, inlineLast(g).Query, leaf.Grid{Start: 20*step + at, N: 1}, 5*60_000)
		require.NoError(t, err)
		require.Equal(t, want, answer.Matrix[0].Floats[0].F, at)
	}
}

func TestAnInlinedRuleKeepsItsQueryOffset(t *testing.T) {
	late := compile(t, `{record: f, expr: time()}`)
	late.Grid.Phase = 0
	late.Offset = 2 * step
	reader := compile(t, `{alert: A, expr: time() - f}`).Rules[0]
	inlined, _ := NewIndex([]*Group{late}).Inline(reader, lastAt, func(*Rule) (int64, bool) { return heldAt, true })
	require.EqualValues(t, 120, query(t, nil, inlined.Query)[0].Floats[0].F)
}

func TestAQueryThatCannotBeInlinedWholeSaysSo(t *testing.T) {
	doubling := `{record: r0, expr: x}`
	for i := range 40 {
		doubling += fmt.Sprintf(", {record: r%d, expr: r%[2]d + r%[2]d}", i+1, i)
	}
	for _, rules := range []string{doubling, `{record: a, expr: x or a}, {alert: A, expr: a}`, `{record: a, expr: x}, {alert: A, expr: "rate(a[1w])"}`} {
		inlined, ok := tryToInlineLast(compile(t, rules))
		require.False(t, ok, rules)
		require.Less(t, len(inlined.Query), 64<<10)
	}
}

func TestAnInlinedRuleListsTheSelectorsOfItsSenders(t *testing.T) {
	g := compile(t, `{record: a, expr: "rate(x[1m])"}, {alert: A, expr: "max_over_time(a[2m]) > y"}`)
	selectors := inlineLast(g).Selectors
	require.Equal(t, `[{__name__="x"} {__name__="y"}]`, fmt.Sprint(selectors))
	require.EqualValues(t, 3*60_000, selectors[0].Range)
}

func TestInfoReadsOnlyItsInfoMetricsAndKeepsItsMatchers(t *testing.T) {
	for expr, reads := range map[string]string{
		`info(f)`:              `{__name__="target_info"}`,
		`info(f, {job="api"})`: `{__name__="target_info"}`,
		`info(f, {__name__=~".+_info", k=~".+"})`: `{__name__=~".+_info"}`,
	} {
		spec, err := ParseGroup(fmt.Appendf(nil, `{name: g, rules: [%s, {record: r, expr: '%s'}]}`, records, expr))
		require.NoError(t, err)
		g := Compile(Namespace{}, spec, 0)
		require.ElementsMatch(t, []string{`{__name__="f"}`, reads}, textsOf(g.Rules[len(g.Rules)-1].Selectors))

		inlined := inlineLast(g)
		_, err = parseExpr(inlined.Query)
		require.NoError(t, err)
		require.Subset(t, textsOf(inlined.Selectors), []string{`{__name__="x"}`, reads})
	}
}

func TestInfoReadsAtItsOperandsOffset(t *testing.T) {
	windows := (&Rule{Query: `info(f offset 1m, {version="7"})`}).Windows()
	require.Len(t, windows, 2)
	require.Equal(t, `[__name__="target_info"]`, fmt.Sprint(windows[0].Matchers))
	require.Equal(t, []int64{windows[1].Start, -60_000}, []int64{windows[0].Start, windows[0].End})
}

func textsOf(selectors []Selector) (texts []string) {
	for _, s := range selectors {
		texts = append(texts, s.String())
	}
	return texts
}

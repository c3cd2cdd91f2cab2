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

func TestFutureSeriesAreThoseThatTheRulesWillRecord(t *testing.T) {
	for _, selector := range []string{
		`a{job!="sent"}`, `b`, `d`, `a{job="a.b"}`, `a{job!="api", k="two"}`, `a{job=~"a.*"}`, `a{job!~"a.*|sent"}`, `c{job=""}`, `{__name__=~"b|f|z"}`,
	} {
		g := compile(t, fmt.Sprintf("%s, {alert: A, expr: %q}", records, selector))
		seriesOf := func(recordedUntil int64, text string) (series []string) {
			for _, s := range query(t, storedUntil(t, g, recordedUntil), text) {
				if s.Floats[len(s.Floats)-1].T == lastAt {
					series = append(series, s.Metric.String())
				}
			}
			return series
		}
		want := seriesOf(lastAt, selector)
		require.NotEmpty(t, want, selector)
		require.Equal(t, want, seriesOf(-1, NewIndex([]*Group{g}).FutureSeries(g.Rules[len(g.Rules)-1].Windows()[0].Matchers)), selector)
	}
}

func TestTheQueryOfFutureSeriesIsBoundedAndParses(t *testing.T) {
	doubling := `{record: r0, expr: x}`
	for i := range 40 {
		doubling += fmt.Sprintf(", {record: r%d, expr: r%[2]d + r%[2]d}", i+1, i)
	}
	for _, rules := range []string{doubling, `{record: a, expr: x or a}`, records + `, {record: r, expr: 'info(f, {__name__=~"a|b"}) + absent(c) + rate(d[1m])'}`} {
		g := compile(t, rules)
		text := NewIndex([]*Group{g}).FutureSeries(g.Rules[len(g.Rules)-1].Output().Matchers)
		require.Less(t, len(text), 64<<10)
		_, err := parseExpr(text)
		require.NoError(t, err, text)
	}
}

func TestInfoReadsOnlyItsInfoMetrics(t *testing.T) {
	for expr, reads := range map[string]string{
		`info(f)`:              `{__name__="target_info"}`,
		`info(f, {job="api"})`: `{__name__="target_info"}`,
		`info(f, {__name__=~".+_info", k=~".+"})`: `{__name__=~".+_info"}`,
	} {
		spec, err := ParseGroup(fmt.Appendf(nil, `{name: g, rules: [%s, {record: r, expr: '%s'}]}`, records, expr))
		require.NoError(t, err)
		g := Compile(Namespace{}, spec, 0)
		require.ElementsMatch(t, []string{`{__name__="f"}`, reads}, textsOf(g.Rules[len(g.Rules)-1].Selectors))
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

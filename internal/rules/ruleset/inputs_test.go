package ruleset

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/level"
)

func compile(t *testing.T, rules string) *Group {
	spec, err := ParseGroup([]byte("{name: g, rules: [" + rules + "]}"))
	require.NoError(t, err)
	return Compile(Namespace{}, spec, 0)
}

func describe(stages [][]*Rule) string {
	var text strings.Builder
	for _, stage := range stages {
		for _, r := range stage {
			text.WriteString(r.Name)
		}
		text.WriteString(" ")
	}
	return strings.TrimSpace(text.String())
}

func TestRulesRunTogetherOnlyWhereOrderCannotMatter(t *testing.T) {
	for rules, want := range map[string]string{
		`{record: a, expr: x}, {record: b, expr: y}`:                              "ab",
		`{record: a, expr: x}, {record: b, expr: a}, {record: c, expr: y}`:        "ac b",
		`{record: a, expr: b}, {record: b, expr: x}`:                              "a b",
		`{record: a, expr: x}, {record: b, expr: '{job="j"}'}`:                    "a b",
		`{record: a, expr: x}, {record: b, expr: '{__name__=~"a|z"}'}`:            "a b",
		`{record: a, expr: x, labels: {k: one}}, {record: b, expr: 'a{k="two"}'}`: "ab",
		`{alert: A, expr: x}, {record: b, expr: ALERTS}`:                          "A b",
		`{alert: A, expr: x}, {record: b, expr: 'ALERTS{alertname="B"}'}`:         "Ab",
	} {
		require.Equal(t, want, describe(compile(t, rules).Stages), rules)
	}
}

func TestAWindowCoversAllThatItsSelectorReads(t *testing.T) {
	for expr, want := range map[string]Window{
		"x":                         {Start: -Lookback},
		"rate(x[2 * 2s] offset 1s)": {Start: -5000, End: -1000, IsRange: true},
		"rate(x[2s] offset -1s)":    {Start: -1000, End: 1000, IsRange: true},
		"rate(x[2s] @ 10)":          {Start: 8000, End: 10_000, Pinned: true, IsRange: true},
		"max_over_time(rate(x[2s] @ end())[1h:])":     {Start: -2000, IsRange: true},
		"max_over_time(rate(x[2s])[1m:1s] offset 3s)": {Start: -65_000, End: -3000, IsRange: true},
	} {
		got := compile(t, "{record: a, expr: '"+expr+"'}").Rules[0].Windows()[0]
		got.Matchers = nil
		require.Equal(t, want, got, expr)
	}
}

func TestHindsightEndsAWindowOfALaterRuleEarly(t *testing.T) {
	g := compile(t, `{record: a, expr: "rate(b[1m]) + b offset 1h + x"}, {record: b, expr: x}`)
	require.Equal(t, "rate(b[59s999ms] offset 1ms) + b offset 1h + x", g.Rules[0].InHindsight().Query)
}

func TestHindsightFindsALaterRuleByARegularExpression(t *testing.T) {
	g := compile(t, `{record: a, expr: "{__name__=~'b.*'}"}, {record: b, expr: x}`)
	require.Equal(t, `{__name__=~"b.*"} offset 1ms`, g.Rules[0].InHindsight().Query)
}

func TestARuleKeepsItsIDThroughEdits(t *testing.T) {
	before := compile(t, `{alert: A, expr: x, labels: {k: one}}, {alert: A, expr: y, labels: {k: one}}`).Rules
	after := compile(t, `{alert: A, expr: x, labels: {k: two}}, {alert: A, expr: z, for: 1m, labels: {k: one}}`).Rules
	require.Equal(t, before[0].ID, after[1].ID)
	require.NotEqual(t, before[0].ID, after[0].ID)
	require.NotEqual(t, before[0].ID, before[1].ID)
}

func compileFile(t *testing.T, file string) (groups []*Group) {
	specs, err := ParseFile([]byte(file))
	require.NoError(t, err)
	for _, spec := range specs {
		groups = append(groups, Compile(Namespace{}, spec.At(level.Grown), 0))
	}
	return groups
}

func TestAReaderWaitsForTheSamplesThatPrometheusWouldHave(t *testing.T) {
	const due = 3_600_000 // the time of the source's next sample
	for _, c := range []struct {
		reader, source string
		firstBarred    int64 // on the reader's clock
	}{
		{"0s", "null", due},
		{"null", "null", due + DefaultOffset},
		{"null", "0s", due + DefaultOffset},
		{"1m", "null", due + 60_000},
		{"5s", "20s", due + 20_000},
		{"null", "5m", due + 300_000 + DefaultOffset},
	} {
		groups := compileFile(t, fmt.Sprintf(`groups: [{name: r, query_offset: %s, rules: [{record: a, expr: b}]},
  {name: s, query_offset: %s, rules: [{record: b, expr: x}]}]`, c.reader, c.source))
		source := groups[1]
		source.Grid.Phase = source.Offset
		require.Equal(t, c.firstBarred-1, Foreign.Allows(groups[0], groups[0].WrittenOffset(), source, due+source.Offset-1), c)
	}
}

func TestOnlyRulesThatWaitForEachOtherAcrossGroupsLoop(t *testing.T) {
	groups := compileFile(t, `groups:
- {name: g, rules: [{record: ping, expr: pong}, {record: own, expr: own + b}, {record: a, expr: x}, {alert: After, expr: ping + c},
    {record: early, expr: late + echo}, {record: late, expr: x}]}
- {name: h, rules: [{record: pong, expr: ping + a}, {record: b, expr: x}, {record: c, expr: a}, {record: echo, expr: late}]}`)
	index := NewIndex(groups)
	var looping []string
	for _, r := range index.rules {
		if index.Loops(r) {
			looping = append(looping, r.Name)
		}
	}
	require.Equal(t, []string{"ping", "early", "late", "pong", "echo"}, looping)
}

func TestAViewHidesOnlyWhatAWrittenOffsetWouldInPrometheus(t *testing.T) {
	groups := compileFile(t, `groups:
- {name: reader, query_offset: 5s, rules: [{alert: A, expr: "max_over_time(n[1h:1s]) + raw"}, {alert: B, expr: 'n{by="usual"}'}]}
- {name: late, interval: 10s, query_offset: 30s, rules: [{record: n, expr: raw, labels: {by: late}}]}
- {name: ancient, interval: 10s, query_offset: 10m, rules: [{record: n, expr: raw, labels: {by: ancient}}]}
- {name: usual, interval: 10s, rules: [{record: n, expr: raw, labels: {by: usual}}]}`)
	for _, g := range groups {
		g.Grid.Phase = g.Offset
	}
	const now = 3_600_000
	newest := func(v *View, by string, phase int64) int64 {
		s := promql.Series{Metric: labels.FromStrings("__name__", "n", "by", by)}
		for at := phase; at <= now; at += 10_000 {
			s.Floats = append(s.Floats, promql.FPoint{T: at})
		}
		seen := v.Of(s).Floats
		return seen[len(seen)-1].T
	}
	index := NewIndex(groups)
	require.Nil(t, index.WithView(groups[0].Rules[1]).ViewAt(now))
	view := index.WithView(groups[0].Rules[0]).ViewAt(now)
	require.Equal(t, []string{"n"}, view.Metrics())
	require.EqualValues(t, now+10_000, view.Due)
	require.EqualValues(t, now-30_000, newest(view, "late", 0))
	require.EqualValues(t, now-600_000, newest(view, "ancient", 0))
	require.EqualValues(t, now, newest(view, "usual", 0))
	require.EqualValues(t, now-1, newest(view, "late", 9999), "a sender's samples")

	// The group had no offset until 10 s ago, so it has stored its samples up to then.
	groups[1].Since = now - 10_000
	earlier := &Group{Key: groups[1].Key, Grid: groups[1].Grid}
	index = NewIndex(groups).WithReplaced(func(string) []*Group { return []*Group{earlier} })
	reader := index.WithView(groups[0].Rules[0])
	require.EqualValues(t, now-10_000, newest(reader.ViewAt(now+5000), "late", 0))
	require.EqualValues(t, now, newest(reader.ViewAt(now-20_000), "late", 0))
}

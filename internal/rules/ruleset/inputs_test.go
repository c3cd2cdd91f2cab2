package ruleset

import (
	"strings"
	"testing"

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

func TestAnAlertTrailsTheGroupsThatRunBehindIt(t *testing.T) {
	const expr = "rate(late[1m]) + late offset 5s + late offset 1h + max_over_time(late[1m:]) + prompt + ancient + raw"
	specs, err := ParseFile([]byte(`groups:
- {name: reader, query_offset: 5s, rules: [{alert: A, expr: "` + expr + `"}]}
- {name: late, query_offset: 20s, rules: [{record: late, expr: raw}]}
- {name: prompt, query_offset: 0s, rules: [{record: prompt, expr: raw}]}
- {name: ancient, query_offset: 1h, rules: [{record: ancient, expr: raw}]}`))
	require.NoError(t, err)
	var groups []*Group
	for _, spec := range specs {
		groups = append(groups, Compile(Namespace{}, spec, 0))
	}
	const want = "rate(late[45s] offset 15s) + late offset 15s + late offset 1h + max_over_time(late[1m:]) + prompt + ancient + raw"
	require.Equal(t, want, NewIndex(groups).TrailingInputs(groups[0].Rules[0], func(Selector) bool { return false }).Query)
}

func TestAnAlertReadsAGroupWithTheDefaultOffsetThatMuchEarlier(t *testing.T) {
	specs, err := ParseFile([]byte(`groups:
- name: reader
  rules:
  - {alert: A, expr: "rate(late[1m]) + late + late offset 1h + max_over_time(late[1m:]) + rate(raw[1m])"}
  - {alert: Newest, expr: "late + rate(raw[1m])"}
- {name: late, rules: [{record: late, expr: raw}]}`))
	require.NoError(t, err)
	var groups []*Group
	for _, spec := range specs {
		groups = append(groups, Compile(Namespace{}, spec.At(level.Grown), 0))
	}
	index, isSent := NewIndex(groups), func(Selector) bool { return false }
	require.True(t, index.LooksBackOnDelayed(groups[0].Rules[0]))
	require.False(t, index.LooksBackOnDelayed(groups[0].Rules[1]))

	const want = "rate(late[1m] offset 15s) + late offset 15s + late offset 1h15s + max_over_time(late offset 15s[1m:]) + rate(raw[1m])"
	trailing := index.TrailingInputs(groups[0].Rules[0], isSent)
	require.Equal(t, want, trailing.Query)
	require.Equal(t, want, index.TrailingInputs(trailing, isSent).Query, "a pending alert's check asks again")
	_, err = parseExpr(want)
	require.NoError(t, err)
}

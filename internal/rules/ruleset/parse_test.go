package ruleset

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"harborline.example/tidemark/internal/fault"
)

const oneGroup = "groups:\n- name: g\n  rules:\n"

func TestABadFileIsRefusedWithItsLine(t *testing.T) {
	for file, want := range map[string]string{
		"a:\n\tb":                                            "line 2",
		"- a":                                                "line 1: a rule file must be a YAML mapping",
		"grups: []":                                          `line 1: a rule file has no field "grups"`,
		"groups: 3":                                          "line 1: groups must be a list",
		"groups:\n- rules: []":                               "line 2: the group's name",
		"groups:\n- name: a\n- name: a":                      `line 3: the group name "a" is repeated`,
		"groups:\n- name: a\n  interval: soon":               "line 3: interval",
		"groups:\n- name: a\n  interval: 1ms":                "line 3: the shortest interval",
		"groups:\n- name: a\n  limit: many":                  "line 3",
		"kind: ConfigMap":                                    "line 1: it holds a ConfigMap",
		"kind: PrometheusRule":                               "line 1: the PrometheusRule has no spec",
		"groups: &a [*a]":                                    "line 1: the document nests too deeply",
		oneGroup + "  - record: r\n    expr: a(":             `line 5: rule "r": could not parse expression`,
		oneGroup + "  - record: r\n    expr: a[5m]":          "line 5",
		oneGroup + "  - {alert: A, expr: a, for: ''}":        "line 4: for: empty duration string",
		oneGroup + "  - record: r":                           "line 4",
		oneGroup + "  - {record: r, expr: a, for: 5m}":       "line 4",
		oneGroup + "  - {record: r, alert: A, expr: a}":      "line 4",
		oneGroup + "  - alert: A\n    expr: a\n    fore: 5m": `line 6: a rule has no field "fore"`,
		oneGroup + "  - {alert: A, expr: a, labels: {a: '{{ $other }}'}}": "line 4",
	} {
		_, err := ParseFile([]byte(file))
		require.ErrorContains(t, err, want, file)
		require.Equal(t, fault.KindInvalid, fault.KindOf(err))
	}
}

func TestAliasesCannotExpandWithoutBound(t *testing.T) {
	file := "a0: &a0 text\n"
	for i := 1; i < 30; i++ {
		file += fmt.Sprintf("a%d: &a%[1]d [%s]\n", i, strings.Repeat(fmt.Sprintf("*a%d, ", i-1), 10))
	}
	_, err := ParseFile([]byte(file))
	require.ErrorContains(t, err, "aliases expand")
}

func TestManifestsMayShareAFileAndAGroupName(t *testing.T) {
	groups, err := ParseFile([]byte(`---
kind: PrometheusRule
metadata: {name: one}
spec: {groups: [{name: g, partial_response_strategy: abort, rules: [{alert: A, expr: 1}]}]}
---
kind: Service
---
kind: List
items: [{kind: PrometheusRule, metadata: {name: two, namespace: docks}, spec: {groups: [{name: g}]}}]
---
`))
	require.NoError(t, err)
	require.Equal(t, []GroupSpec{{Name: "g", Rules: []RuleSpec{{Alert: "A", Expr: "1"}}}, {Name: "docks/two/g"}}, groups)
}

func TestAFileIsAcceptedIfPrometheusAcceptsIt(t *testing.T) {
	for _, file := range []string{"", "\n", "# none yet\n", "---\n", "groups:", oneGroup + "  - {alert: A, expr: a, for: ''}"} {
		_, faults := rulefmt.Parse([]byte(file), false, model.UTF8Validation, parser.NewParser(parser.Options{}), slog.Default())
		groups, err := ParseFile([]byte(file))
		require.Equal(t, len(faults) == 0, err == nil, "%q: %v", file, err)
		require.Empty(t, groups)
	}
}

func TestAManifestMayHaveEmptyDurations(t *testing.T) {
	groups, err := ParseFile([]byte(`{kind: PrometheusRule, spec: {groups: [{name: g, interval: "", rules: [{alert: A, expr: a, for: "", labels: {for: ""}}]}]}}`))
	require.NoError(t, err)
	require.Equal(t, []GroupSpec{{Name: "g", Rules: []RuleSpec{{Alert: "A", Expr: "a", Labels: map[string]string{"for": ""}}}}}, groups)
}

func FuzzParseFile(f *testing.F) {
	f.Add([]byte(oneGroup + "  - {record: a, expr: 'rate(b[5m])'}\n  - {record: b, expr: a}\n  - {alert: A, expr: ALERTS, for: 1m}"))
	f.Fuzz(func(_ *testing.T, file []byte) {
		specs, _ := ParseFile(file)
		for _, spec := range specs {
			g := Compile(Namespace{}, spec, 0)
			index := NewIndex([]*Group{g})
			for _, r := range g.Rules {
				r.InHindsight()
				for _, w := range r.Windows() {
					index.Sources(w.Matchers)
				}
			}
		}
	})
}

func FuzzFormatKeepsEveryText(f *testing.F) {
	for _, text := range []string{"", "\n", "\n  a\nb\n", " a\n b", "\ta\n", "a\n\n", "a \n\tb", "null", "~", "1e3", "<<", "a: b # c", "\u2028a\u0085\n", "\x00", "2027-01-01"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) {
			return
		}
		want := []GroupSpec{{Name: text, Limit: 1 << 40, Rules: []RuleSpec{{Expr: text, For: DefaultInterval, Annotations: map[string]string{text: text}}}}}
		file, err := Format(want)
		require.NoError(t, err)
		var got []GroupSpec
		require.NoError(t, yaml.Unmarshal(file, &got), string(file))
		require.Equal(t, want, got)
	})
}

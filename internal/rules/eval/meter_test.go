package eval

import (
	"context"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/template"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/ruleset"
)

const listOfPods = `{{ $labels.pod }} and {{ range query "ready == 0" }}https://console.example/pods/{{ .Labels.pod }} is not ready. {{ end }}`

// listingExpander answers every query with the samples of all n alerts.
func listingExpander(t *testing.T, n int) (_ *expander, _ []promql.Sample, queries *int) {
	x, samples := expanderOf(t, n)
	x.rule.Group = &ruleset.Group{}
	queries = new(int)
	x.Query = func(context.Context, Query) (parser.Value, error) {
		*queries++
		return promql.Vector(samples), nil
	}
	return x, samples, queries
}

func TestTextsStayInProportionToTheAlerts(t *testing.T) {
	x, samples, queries := listingExpander(t, 1500)
	total := 0
	for i, text := range x.expandAll(listOfPods, samples) {
		total += len(text)
		require.True(t, strings.HasPrefix(text, samples[i].Metric.Get("pod")+" and https://console.example/pods/0 is"))
		require.True(t, strings.HasSuffix(text, "/1499 is not ready. ") || strings.HasSuffix(text, "is cut here>"))
	}
	require.Less(t, total, 12<<20, "uncut they take 67 MiB")
	require.Equal(t, 1, *queries)
	require.Equal(t, "7 is down", x.expandAll("{{ $labels.pod }} is down", samples)[7])
}

func TestTemplatesExpandAsInPrometheus(t *testing.T) {
	x, samples, _ := listingExpander(t, 200)
	for _, text := range []string{
		listOfPods,
		`{{ query "a" | first | label "pod" }} {{ (index (query "a") 2).Labels.pod }} {{ (index (query "a" | sortByLabel "pod") 2).Labels.pod }}`,
		`{{ printf "%%22123456789012%%22" }} {{ range 50 }}{{ printf "%-*s" 6 "a" }}{{ end }}`,
		`{{ printf "%6.2f %[1]v %s" $value $labels }} {{ print nil 1 "a" }} {{ $labels.none | html }} {{ "a b" | urlquery | toUpper }}`,
		`{{ define "own" }}{{ .arg0 }}{{ .arg1 }}{{ .arg2 }}{{ end }}{{ template "own" args 1 nil }} {{ now }}`,
		`{{ range 3 }}{{ if eq . 1 }}{{ continue }}{{ else }}{{ reReplaceAll "(.)" "$1$1" $labels.pod }}{{ end }}{{ end }}`,
		`before {{ humanize "x" }}`, `{{ unknown }}`,
		"plain", "{{ $labels.pod }} at {{ $value | humanize }}%", " {{- $.Labels.pod -}} ", `{{ if $value }}{{ .Value }}{{ end }}`,
		`{{ define "own" }}{{ . }}{{ end }}{{ template "own" $value }}`, `{{ if eq $labels.pod "1" }}{{ humanize "x" }}{{ end }}`, `{{ "\xff" }}`,
	} {
		for i, got := range x.expandAll(text, samples)[:3] {
			want, err := template.NewTemplateExpander(t.Context(), variables+text, "__alert_", x.dataOf(samples[i]), model.Time(0), x.query, x.ExternalURL, nil).Expand()
			if err != nil {
				want = "<error expanding template: " + err.Error() + ">"
			}
			require.Equal(t, strings.ToValidUTF8(want, "\uFFFD"), got, text)
		}
	}
}

func TestARunawayTemplateFailsAlone(t *testing.T) {
	x, samples, _ := listingExpander(t, 1)
	for text, want := range map[string]error{
		`{{ range 1000000000000 }}{{ end }}`: errTooManySteps,
		`{{ define "a" }}{{ if . }}{{ template "a" slice . 1 }}{{ template "a" slice . 1 }}{{ end }}{{ end }}{{ template "a" printf "%60s" "" }}`: errTooManySteps,
		`{{ range 1000000000000 }}some text{{ end }}`:                                                   errTextTooLong,
		`{{ $x := "a" }}{{ range 60 }}{{ $x = print $x $x }}{{ end }}`:                                  errValuesTooLarge,
		`{{ $x := args 1 }}{{ range 60 }}{{ $x = args $x $x }}{{ end }}`:                                errValuesTooLarge,
		`{{ $x := printf "%900000s" "" }}{{ reReplaceAll "" $x $x }}`:                                   errValuesTooLarge,
		`{{ printf "` + strings.Repeat("%900000[1]d", 5000) + `" 1 }}`:                                  errValuesTooLarge,
		`{{ define "a" }}{{ range . }}{{ template "a" $ }}{{ end }}{{ end }}{{ template "a" $labels }}`: errTooDeep,
	} {
		got, ok := x.expand(text, samples[0])
		require.False(t, ok)
		require.Contains(t, got, want.Error())
	}
	got, _ := x.expand("pod {{ $labels.pod }}", samples[0])
	require.Equal(t, "pod 0", got)
}

func TestAWidthCountsForEachSeriesThatItPads(t *testing.T) {
	x, samples, _ := listingExpander(t, 100)
	got, _ := x.expand(`{{ printf "%999999v" (query "up") }}`, samples[0])
	require.Contains(t, got[max(len(got)-200, 0):], errValuesTooLarge.Error())
}

func TestAContinueInAnInnerLoopsElseIsNoNesting(t *testing.T) {
	const text = `{{ range 200 }}{{ range 0 }}{{ else }}{{ continue }}{{ end }}{{ end }}done`
	x, samples := expanderOf(t, 1)
	want, err := template.NewTemplateExpander(t.Context(), text, "__alert_", nil, model.Time(0), x.query, x.ExternalURL, nil).Expand()
	require.NoError(t, err)
	got, _ := x.expand(text, samples[0])
	require.Equal(t, want, got)
}

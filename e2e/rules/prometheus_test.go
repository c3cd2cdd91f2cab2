package rules

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	promclient "github.com/prometheus/client_golang/api"
	promv1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/rules/ruleapi"
)

const everyKind = `
groups:
  - name: a
    interval: 1s
    query_offset: 0s
    labels: {team: docks, tier: group}
    rules:
      - {record: "job:depth:sum", expr: "sum by (job) (depth)", labels: {tier: rule}}
      - {record: doubled, expr: "2 * job:depth:sum"}
      - {record: scalar, expr: "1 + 1"}
      - {record: "latency:sum", expr: "sum(latency)"}
      - {record: collision, expr: "depth", labels: {pod: one, job: one}}
      - alert: Deep
        expr: doubled > 10
        keep_firing_for: 5m
        labels: {owner: "{{ $labels.job }}-{{ $externalLabels.site }}"}
        annotations:
          summary: "{{ $value | humanize }} at {{ $externalURL }}"
          deepest: '{{ with query "topk(1, depth)" }}{{ . | first | label "pod" }}{{ end }}'
      - {alert: Waiting, expr: "depth > 1", for: 1h}
      - {alert: Quiet, expr: "depth < 0"}
  - name: b
    interval: 2s
    limit: 2
    query_offset: 30s
    rules:
      - {record: many, expr: depth}
      - {record: few, expr: "max(depth)"}
      - {alert: Many, expr: depth}
`

// timeless drops what depends on the moment from a reply, and sorts its alerts and series.
func timeless(v any) any {
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			timeless(item)
		}
	case map[string]any:
		for _, name := range []string{"evaluationTime", "lastEvaluation", "activeAt", "file", "groupNextToken", "error"} {
			if _, ok := v[name]; ok {
				v[name] = "some"
			}
		}
		delete(v, "gateway")
		delete(v, "tidemark")
		for _, member := range v {
			timeless(member)
		}
		for _, name := range []string{"alerts", "result"} {
			list, _ := v[name].([]any)
			slices.SortFunc(list, func(a, b any) int { return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		}
	}
	return v
}

func TestRulesGiveWhatARealPrometheusGives(t *testing.T) {
	rig.Parallel(t)
	file := rig.File(t, "every.yml", everyKind)
	theirs := rig.Prometheus(t, fmt.Sprintf("{global: {external_labels: {site: north}}, rule_files: [%q]}", file))
	ours := rig.Up(t, t.TempDir(), "--shards", "16", "--external-label", "site=north").Client
	now := rig.Now(second)
	series := []promql.Series{{Metric: rig.Labels("latency"), Histograms: []promql.HPoint{{T: now, H: tsdbutil.GenerateTestFloatHistogram(3)}}}}
	for pod := range 4 {
		name := fmt.Sprintf(`depth{job="j%d",pod="p%d"}`, pod%2, pod)
		series = append(series, rig.Series(name, now-minute, now, minute, func(int) float64 { return float64(1000 * pod) }))
	}
	theirs.Write(series...)
	ours.Write(series...)
	run(ours, "rules", "load", file)
	for _, c := range []rig.Client{theirs, ours} {
		rig.Until(t, "both groups have seen the samples", func() bool {
			return strings.Count(c.Get("/api/v1/rules").Body, "lastError") == 3 && len(alertsOf(c)) == 2
		})
		rig.Until(t, "every rule has", func() bool {
			return strings.Contains(c.Get("/api/v1/query?query=count_over_time(doubled[1h])>3").Body, "docks")
		})
	}

	address := regexp.MustCompile(`http://[^"]+`)
	get := func(c rig.Client, path string) (v any) {
		require.NoError(t, json.Unmarshal([]byte(address.ReplaceAllString(c.Get("/api/v1/"+path).Body, "URL")), &v))
		return timeless(v)
	}
	for path := range strings.FieldsSeq(`alerts rules rules?type=alert rules?type=RECORD rules?exclude_alerts=true rules?rule_name[]=Deep&rule_name[]=few
		rules?rule_group[]=b rules?file[]=other rules?match[]={tier="rule"}&match[]={owner=~".%2B"} rules?group_limit=1 rules?group_limit=2
		rules?type=x rules?group_limit=0 rules?group_next_token=x rules?group_limit=1&group_next_token=x rules?exclude_alerts=x rules?match[]={`) {
		assert.Equal(t, get(theirs, path), get(ours, path), path)
	}
	at := fmt.Sprint("&time=", rig.Now(second)/second)
	for _, expr := range []string{`{team="docks",__name__!="ALERTS_FOR_STATE"}`, `few or many`, `group without () (ALERTS_FOR_STATE)`} {
		path := "query?query=" + url.QueryEscape(expr) + at
		require.Contains(t, theirs.Get("/api/v1/"+path).Body, "metric")
		assert.Equal(t, get(theirs, path), get(ours, path), expr)
	}

	client, err := promclient.NewClient(promclient.Config{Address: ours.URL, Client: ours.HTTP})
	require.NoError(t, err)
	listed, err := promv1.NewAPI(client).Alerts(t.Context())
	require.NoError(t, err)
	require.Len(t, listed.Alerts, 5)

	type page struct{ Data ruleapi.Groups }
	first := rig.Decode[page](t, ours.Get("/api/v1/rules?file[]=every&group_limit=1")).Data
	last := rig.Decode[page](t, ours.Get("/api/v1/rules?group_limit=1&group_next_token="+first.NextToken)).Data
	require.Equal(t, "b", last.Groups[0].Name)
	require.Empty(t, last.NextToken)
	require.Contains(t, run(ours, "rules", "list"), "exceeded limit of 2 with 4 series")
}

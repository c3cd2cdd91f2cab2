package operate

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

type targetGroup struct {
	Targets []string
	Labels  map[string]string
}

func discover(c rig.Client) []targetGroup {
	return rig.Decode[[]targetGroup](c.T, c.Get("/api/v1/discovery"))
}

// scrape does what deploy/prometheus/prometheus.yml tells Prometheus to, and stamps the samples with the given time.
func scrape(c rig.Client, targets []targetGroup, at int64) (all []promql.Series) {
	for _, g := range targets {
		add := func(lset labels.Labels, v float64) {
			b := labels.NewBuilder(lset).Set("job", "tidemark")
			for name, value := range g.Labels {
				require.False(c.T, lset.Has(name), "%s has a label of its target", lset)
				b.Set(name, value)
			}
			all = append(all, promql.Series{Metric: b.Labels(), Floats: []promql.FPoint{{T: at, F: v}}})
		}
		reply := c.At(g.Targets[0]).Get("/metrics")
		if reply.Code != http.StatusOK {
			add(rig.Labels("up"), 0)
			continue
		}
		add(rig.Labels("up"), 1)
		for p := textparse.NewPromParser([]byte(reply.Body), labels.NewSymbolTable(), false); ; {
			entry, err := p.Next()
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(c.T, err)
			if entry == textparse.EntrySeries {
				var lset labels.Labels
				_, _, v := p.Series()
				p.Labels(&lset)
				add(lset, v)
			}
		}
	}
	return all
}

func dashboardQueries(t *testing.T) (exprs []string) {
	text, err := os.ReadFile("../../deploy/grafana/tidemark.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			exprs = append(exprs, strings.NewReplacer("$__rate_interval", "1m", "$member", ".*").Replace(target.Expr))
		}
	}
	require.NotEmpty(t, exprs)
	return exprs
}

func alertRules(t testing.TB) []rulefmt.Rule {
	rules, errs := rulefmt.ParseFile("../../deploy/prometheus/alerts.yml", false, model.UTF8Validation, parser.NewParser(parser.Options{}), slog.New(slog.DiscardHandler))
	require.Empty(t, errs)
	return rules.Groups[0].Rules
}

func withDeadAlertmanager(t *testing.T) rig.Options {
	unused, err := rig.Ports().Next(1)
	require.NoError(t, err)
	return rig.Options{Flags: map[string][]string{"gateway": {"--alertmanager-url", "http://" + unused}}}
}

func TestDashboardAndAlertsWorkOnWhatMembersExport(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, withDeadAlertmanager(t))
	end := rig.Now(second)
	c.Write(variety(end-10*minute, end)...)
	c.Pin(rig.Query{Expr: pinnedExpr})
	require.Zero(t, c.Run("tenants", "set", "anonymous", "--series", "1000000").Code)
	rig.Until(t, "the tenants are counted", func() bool { return strings.Contains(c.Get("/metrics").Body, "tidemark_tenant_series_quota{") })
	rig.Until(t, "a sample is rejected", func() bool { return c.TryWrite(variety(end+hour, end+hour)...).Code == http.StatusBadRequest })
	c.Check(rig.Query{Expr: "thirds"})
	c.Write(scrape(c.Client, discover(c.Client), end-30*second)...)
	c.Check(rig.Query{Expr: pinnedExpr})
	c.Write(scrape(c.Client, discover(c.Client), end-15*second)...)

	p := parser.NewParser(parser.Options{})
	requireExported := func(expr string) {
		parsed, err := p.ParseExpr(expr)
		require.NoError(t, err)
		for _, selector := range parser.ExtractSelectors(parsed) {
			var parts []string
			for _, m := range selector {
				if m.Name != "code" { // a healthy cluster has sent no 5xx
					parts = append(parts, m.String())
				}
			}
			match := url.Values{"match[]": {"{" + strings.Join(parts, ",") + "}"}}
			require.NotEmpty(t, rig.Decode[struct{ Data []any }](t, c.Post("/api/v1/series", match)).Data, "no member exports %s", match)
		}
	}
	for _, expr := range dashboardQueries(t) {
		requireExported(expr)
		require.NotEmpty(t, c.Check(rig.Query{Expr: expr, Start: end - minute, End: end, Step: 15 * second}).Matrix, expr)
	}

	manual, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	exprs := map[string]string{}
	for _, rule := range alertRules(t) {
		requireExported(rule.Expr)
		exprs[rule.Alert] = rule.Expr
		require.Contains(t, string(manual), "`"+rule.Alert+"`")
		// How slow this machine is, and how much it has refused meanwhile, is not the test's business.
		got := c.Check(rig.Query{Expr: rule.Expr, End: end}).Matrix
		if !strings.Contains(rule.Expr, "tidemark_http_") {
			require.Empty(t, got, "%s fires on a healthy cluster", rule.Alert)
		}
	}

	for _, step := range []struct {
		kill   func()
		alerts []string
	}{
		{c.Nodes[0].Kill, []string{"TidemarkMemberDown", "TidemarkShardsShort"}},
		{c.Controllers[0].Kill, []string{"TidemarkNoLeader"}},
	} {
		step.kill()
		for _, alert := range step.alerts {
			rig.Until(t, alert+" fires", func() bool {
				// Ten minutes apart, so that no scrape sees the series of an earlier one.
				end -= 10 * minute
				c.Write(scrape(c.Client, discover(c.Client), end)...)
				return len(c.Check(rig.Query{Expr: exprs[alert], End: end}).Matrix) > 0
			})
		}
	}
}

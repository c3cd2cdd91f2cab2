package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/tenant"
)

var infoQueries = []string{
	`info(g)`, `info(rate(g[1m]), {version=~".+"})`, `info(g, {version=~"v2|"})`, `info(g, {version!="v1"})`, `info(g, {missing="x"})`,
	`info(g offset 2m)`, `info(g offset -1m)`, `info(g @ start())`, `info(g @ end() offset 4m)`, `info(g offset (1m + 2m))`,
	`info(g - g offset 3m)`, `info(g @ start() + g @ end())`, `info(g offset 3m * scalar(count(g) > 0) * 0)`, `info(rate(g[2m] offset 3m))`,
	`info(max_over_time((g offset 1m)[2m:30s] offset 2m))`, `info(max_over_time(g[2m:30s] @ start()))`, `max_over_time(info(g)[3m:1m] offset 1m)`,
	`info(g, {__name__="build_info"})`, `info(g, {__name__=~".+_info"})`, `info(g, {__name__=~".+_info", version="v1"})`,
	`info(g offset 2m, {__name__!="build_info"})`, `info(g @ start(), {__name__=~"(build|twin)_info"})`, `info(g, {__name__=~".+_(info|clash)"})`,
	`info(g{job="j1", instance!="i4"})`, `info(label_replace(g{instance="i0"}, "instance", "i8", "", ""))`, `info(g{instance="i0"} or g{job="j1"})`,
	`info(target_info)`, `info(build_info)`, `info(info(g offset 3m), {__name__="build_info"})`, `info(g, {__name__="double"})`,
	`sum by (version, __tenant_id__) (info(sum without (none) (g)))`, `info(sum without (instance) (g))`, `info(sum without (job, instance) (g))`,
}

// targetsOfTenants gives each tenant the same targets, with other labels. The second has no target_info.
func targetsOfTenants(t *testing.T) (*world, func(names ...string) *world) {
	rng, tenants := rand.New(rand.NewPCG(5, 6)), 0
	return tenantWorldOf(t, func() (all []promql.Series) {
		tenants++
		add := func(s promql.Series, name, label, value string) {
			s.Metric = labels.NewBuilder(s.Metric).Set("__name__", name).Set(label, value).Labels()
			all = append(all, s)
		}
		for _, s := range changingTargets(rng) {
			switch name := s.Metric.Get("__name__"); {
			case name == "g":
				all = append(all, s)
			case name == "target_info" && tenants != 2:
				add(s, name, "team", fmt.Sprint(tenants))
			case name == "build_info":
				all = append(all, s)
				add(s, "twin_info", "", "")
				add(s, "build_clash", "commit", "other")
				add(s, "double", "copy", "1")
				add(s, "double", "copy", "2")
			}
		}
		return all
	})
}

func TestInfoAnswersAsPrometheusFromSummariesToo(t *testing.T) {
	w, seenBy := targetsOfTenants(t)
	syntax := parser.Options{EnableExperimentalFunctions: true}
	g, oracle := w.gateway(engine.Config{Tenants: tenant.Of, Syntax: syntax, NoCache: true}), seenBy("b.c")
	oracle.syntax = syntax
	id := tenant.Named("b.c", "main")
	ctx := tenant.With(t.Context(), id.Scope())
	for _, query := range append(infoQueries, `info(g offset 3m or vector(1))`) {
		for _, req := range []engine.Request{{Query: query, End: noon}, {Query: query, Start: noon - 10*minute, End: noon, Step: 30 * second}} {
			want := oracle.expect(req)
			got, err := g.Query(ctx, req)
			assert.NoError(t, differs(query, got, err, want), "%+v", req)
			g.pinFor(id, req)
			got, err = g.Query(ctx, req)
			if assert.NoError(t, differs(query, got, err, want), "%+v", req) && err == nil {
				assert.Equal(t, engine.PathSummary, got.Trace.Path, "%+v", req)
			}
		}
	}
}

func TestInfoTakesLabelsOnlyFromASeriesOwnTenant(t *testing.T) {
	w, seenBy := targetsOfTenants(t)
	syntax, names := parser.Options{EnableExperimentalFunctions: true}, []string{"main", "a", "b.c"}
	g := w.gateway(engine.Config{Tenants: tenant.Of, Syntax: syntax})
	for _, query := range infoQueries {
		req := engine.Request{Query: query, Start: noon - 10*minute, End: noon, Step: 30 * second}
		var each promql.Matrix
		want := new(promql.Result)
		for _, name := range names {
			oracle := seenBy(name, "nobody")
			oracle.syntax = syntax
			if want = oracle.expect(req); want.Err != nil {
				break
			}
			each = append(each, want.Value.(promql.Matrix)...)
			want.Value = each
		}
		got, err := g.Query(tenant.With(t.Context(), tenant.ScopeOf(names, "main")), req)
		assert.NoError(t, differs(query, got, err, want), query)
	}
}

func TestLimitkOverTenantsTakesTheSeriesThatPrometheusTakes(t *testing.T) {
	w, seenBy := targetsOfTenants(t)
	syntax, names := parser.Options{EnableExperimentalFunctions: true}, []string{"a", "b.c"}
	g, oracle := w.gateway(engine.Config{Tenants: tenant.Of, Syntax: syntax, NoCache: true}), seenBy(names...)
	oracle.syntax = syntax
	for _, query := range []string{`limitk(2, g)`, `limitk by (job) (4, rate(g[1m]))`, `limitk(0, g)`, `limitk(NaN, g)`, `sum_over_time(limitk(3, g)[5m:1m])`} {
		for _, req := range []engine.Request{{Query: query, End: noon}, {Query: query, Start: noon - 10*minute, End: noon, Step: minute}} {
			for range 3 {
				got, err := g.Query(tenant.With(t.Context(), tenant.ScopeOf(names, "main")), req)
				require.NoError(t, differs(query, got, err, oracle.expect(req)), "%+v", req)
			}
		}
	}
}

func TestInfoOfOneTargetReadsNoOthersInfoSeries(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	w.syntax = parser.Options{EnableExperimentalFunctions: true}
	for i := range 2000 {
		w.write(labels.FromStrings("__name__", "target_info", "instance", fmt.Sprint(i), "version", fmt.Sprint(i%3)), promql.FPoint{T: noon - 4*minute, F: 1})
	}
	w.load(noon-5*minute, `g{instance="7"} 1+1x20`)
	g := w.gateway(engine.Config{Syntax: w.syntax, NoCache: true})
	mostRead := func(query string) (most int64) {
		for _, l := range g.check(engine.Request{Query: query, Start: noon - 4*minute, End: noon, Step: 30 * second}).Trace.Leaves {
			most = max(most, l.Series)
		}
		return most
	}
	require.EqualValues(t, 1, mostRead(`info(2 * sum by (instance) (rate(g{instance="7"}[1m])))`))
	mostRead(`info(g)`) // which shows the sizes of its leaves
	require.EqualValues(t, 1, mostRead(`info(g)`))
}

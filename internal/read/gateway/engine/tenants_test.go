package engine_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/corpus"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/tenant"
)

// tenantWorld has like series of three tenants, of which "main" is the default one. Some have a __tenant_id__ of their own.
func tenantWorld(t *testing.T, rng *rand.Rand) (w *world, seenBy func(names ...string) *world) {
	return tenantWorldOf(t, func() []promql.Series { return corpus.RandomSeries(rng, noon-30*minute, noon) })
}

func tenantWorldOf(t *testing.T, ofATenant func() []promql.Series) (w *world, seenBy func(names ...string) *world) {
	w = newWorld(t, small)
	w.now.Store(noon)
	written := map[string][]promql.Series{}
	for _, name := range []string{"main", "a", "b.c"} {
		for _, s := range ofATenant() {
			if s.Metric.Get("job") == "j2" {
				s.Metric = labels.NewBuilder(s.Metric).Set("__tenant_id__", "a").Labels()
			}
			stored, err := tenant.Named(name, "main").Store(s.Metric)
			must(t, err)
			w.write(stored, s.Floats...)
			written[name] = append(written[name], s)
		}
	}
	return w, func(names ...string) *world {
		seen := &world{data: map[string]*promql.Series{}}
		for _, name := range names {
			for _, s := range written[name] {
				if len(names) > 1 {
					s.Metric = labels.NewBuilder(s.Metric).Set("original___tenant_id__", s.Metric.Get("__tenant_id__")).Set("__tenant_id__", name).Labels()
				}
				seen.data[s.Metric.String()] = &s
			}
		}
		return seen
	}
}

var (
	tenantScopes  = [][]string{{"main"}, {"a"}, {"b.c"}, {"nobody"}, {"a", "b.c"}, {"main", "a", "nobody"}}
	tenantQueries = []string{
		`{__name__=~".+"}`, `{__name__!="g", job="j1"}`, `{__name__=~"^g.*$"}`, `{__name__=~".*a/g"}`, `{"__tenant__/a/g"}`, `count by (__name__) ({pod="p1"})`,
		`g{__tenant_id__="a"}`, `g{__tenant_id__!="a"}`, `g{__tenant_id__="none"}`, `g{original___tenant_id__="a"}`, `absent(g{__tenant_id__="nobody"})`,
		`sum by (__tenant_id__) (g)`, `sum without (__tenant_id__) (g)`, `avg by (original___tenant_id__) (g)`, `count(count by (__tenant_id__) (g))`,
		`count(count by (__tenant_id__) (g{__tenant_id__="a"}))`, `topk(2, g{__tenant_id__="a"})`, `sum without (job) (g{__tenant_id__="a"})`,
		`label_replace(g, "x", "$1", "__name__", "(.*)")`, `sum by (node) (g * on (pod, __tenant_id__) group_left (node) (meta ^ 0))`,
		`rate(g[1m])`, `rate({__name__=~"g2|none"}[1m])`, `quantile_over_time(scalar(max(g)) / 100, g[2m])`, `info(g)`, `count_values("v", round(g))`, `g[1m]`,
	}
)

// Each answer is Prometheus' over the tenants' own series: on the exact path, from summaries and from the cache.
func TestEachTenantGetsTheAnswerOverItsOwnSeries(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	w, seenBy := tenantWorld(t, rng)
	g := w.gateway(engine.Config{Tenants: tenant.Of})
	queries := slices.Clone(tenantQueries)
	for range 60 {
		queries = append(queries, corpus.RandomQuery(rng, rng.IntN(3)))
	}
	paths := map[string]int{}
	for _, query := range queries {
		for _, req := range []engine.Request{{Query: query, End: noon}, {Query: query, Start: noon - 10*minute, End: noon, Step: minute}} {
			for round := range 3 {
				for _, names := range tenantScopes {
					ctx := tenant.With(t.Context(), tenant.ScopeOf(names, "main"))
					got, err := g.Query(ctx, req)
					require.NoError(t, differs(query, got, err, seenBy(names...).expect(req)), "%v: %+v", names, req)
					if err == nil {
						paths[got.Trace.Path]++
					}
				}
				if round == 0 {
					g.pinFor("a", req)
				}
			}
		}
	}
	require.NotZero(t, paths[engine.PathSummary])
	require.NotZero(t, g.count("cache_requests", "hit"))
}

func (g *gateway) pinFor(id tenant.ID, req engine.Request) {
	ctx := tenant.With(g.w.tb.Context(), id.Scope())
	f, err := g.Footprint(ctx, req)
	if err != nil {
		return
	}
	g.w.publish(g.w.nodes, func(p *plan.Plan, d *plan.Delta) {
		for _, shape := range f.Shapes {
			require.Equal(g.w.tb, id, shape.Leaf.Tenant())
			d.Add(p, shape.Leaf.Exact(), shape.Window, "test")
		}
	})
	g.w.upkeep()
	for range 200 { // Some queries have parts that no summary answers.
		x, err := g.Explain(ctx, req)
		if err != nil || x.Path == engine.PathSummary {
			break
		}
		time.Sleep(time.Millisecond)
	}
}

func TestEachTenantLooksUpItsOwnSeries(t *testing.T) {
	w, seenBy := tenantWorld(t, rand.New(rand.NewPCG(3, 4)))
	g := w.gateway(engine.Config{Tenants: tenant.Of})
	for _, names := range tenantScopes {
		for _, text := range []string{`{}`, `g`, `{job="j2"}`, `{__name__=~".*g"}`, `{__tenant_id__="a"}`} {
			ctx := tenant.With(t.Context(), tenant.ScopeOf(names, "main"))
			ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
			must(t, err)
			l := engine.Lookup{End: noon}
			if len(ms) > 0 {
				l.Matchers = append(l.Matchers, ms)
			}
			series, values := []labels.Labels{}, map[string][]string{}
			for _, s := range seenBy(names...).data {
				if labels.Selector(ms).Matches(s.Metric) {
					series = append(series, s.Metric)
					s.Metric.Range(func(l labels.Label) { values[l.Name] = append(values[l.Name], l.Value) })
				}
			}
			slices.SortFunc(series, labels.Compare)
			gotSeries, err := g.Series(ctx, l)
			must(t, err)
			require.Equal(t, series, gotSeries, "%v %s", names, text)
			gotNames, err := g.LabelNames(ctx, l)
			must(t, err)
			require.ElementsMatch(t, slices.Collect(maps.Keys(values)), gotNames, "%v %s", names, text)
			for _, name := range []string{"__name__", "pod", "__tenant_id__", "original___tenant_id__"} {
				got, err := g.LabelValues(ctx, name, l)
				must(t, err)
				require.Equal(t, append([]string{}, slices.Compact(slices.Sorted(slices.Values(values[name])))...), got, "%v %s %s", names, text, name)
			}
		}
	}
}

func TestAReadThatHasNoTenantFails(t *testing.T) {
	g := newWorld(t, small).gateway(engine.Config{Tenants: tenant.Of})
	_, err := g.Query(t.Context(), engine.Request{Query: "up", End: noon})
	require.ErrorContains(t, err, "no tenant")
	_, err = g.LabelNames(t.Context(), engine.Lookup{})
	require.ErrorContains(t, err, "no tenant")
}

func TestATenantsRetentionHidesItsOlderSamples(t *testing.T) {
	const floor = noon - 7*minute - 123
	rng := rand.New(rand.NewPCG(5, 6))
	w, seenBy := tenantWorld(t, rng)
	g := w.gateway(engine.Config{Floor: func(id tenant.ID) int64 {
		if id == "a" {
			return floor
		}
		return math.MinInt64
	}})
	queries := append([]string{"count_over_time(g[1h])", "g[1h]", "g offset 10m"}, tenantQueries...)
	for range 60 {
		queries = append(queries, corpus.RandomQuery(rng, rng.IntN(3)))
	}
	for _, names := range [][]string{{"a"}, {"b.c"}, {"a", "b.c"}} {
		ctx := tenant.With(t.Context(), tenant.ScopeOf(names, "main"))
		seen := seenBy(names...)
		for _, s := range seen.data {
			if slices.Equal(names, []string{"a"}) || (len(names) > 1 && s.Metric.Get("__tenant_id__") == "a") {
				s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T < floor })
			}
		}
		warned := false
		for _, query := range queries {
			for _, req := range []engine.Request{{Query: query, End: noon}, {Query: query, Start: noon - 10*minute, End: noon, Step: minute}} {
				got, err := g.Query(ctx, req)
				if err == nil {
					all := len(got.Warnings)
					got.Warnings = slices.DeleteFunc(slices.Clone(got.Warnings), func(text string) bool { return strings.Contains(text, "past retention") })
					warned = warned || len(got.Warnings) < all
				}
				require.NoError(t, differs(query, got, err, seen.expect(req)), "%v: %+v", names, req)
			}
		}
		require.Equal(t, names[0] == "a", warned)
	}
}

func TestATenantsManyResultsLeaveAnothersOnlyOneCached(t *testing.T) {
	w, _ := tenantWorld(t, rand.New(rand.NewPCG(1, 2)))
	g := w.gateway(engine.Config{Tenants: tenant.Of, Memory: 4 << 20})
	isCached := func(id tenant.ID, query string) bool {
		res, err := g.Query(tenant.With(t.Context(), id.Scope()), lastHour(query, noon))
		require.NoError(t, err)
		return res.Trace.Leaves[0].CachedSteps > 0
	}
	const panel = `sum(g)`
	require.False(t, isCached("b.c", panel))
	require.True(t, isCached("b.c", panel))

	for i := range 200 {
		query := fmt.Sprintf(`g + %d`, i)
		require.False(t, isCached("a", query))
		require.True(t, isCached("a", query))
	}
	require.True(t, isCached("b.c", panel))
	require.False(t, isCached("a", `g + 0`), "the cache was never full")
}

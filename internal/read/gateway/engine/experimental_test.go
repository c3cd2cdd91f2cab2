package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
)

var experimentalQueries = []string{
	`sum(g) + start()`, `sum(g) - end()`, `sum(g) * range()`, `g / step()`, `sum(g * step())`, `sum(clamp_max(g, range() / 10))`,
	`quantile_over_time(range() / 1000, g[2m])`, `predict_linear(g[3m], end() - start())`, `predict_linear(g[3m], end() - time())`,
	`predict_linear(g[3m], scalar(count(g)) * step())`, `max_over_time((sum(g) + step())[3m:30s])`, `topk(step() / 30, g)`,
	`sum(clamp_min(g, max_of(20, 30)))`, `min_of(scalar(max(g)), time())`, `sum(g) * max_of(time() % 120, 30)`, `sum(rate(g[max_of(2m, step())]))`,
	`double_exponential_smoothing(g[3m], 0.5, 0.3)`, `double_exponential_smoothing(sum(g)[5m:1m], 0.5, 0.3)`, `double_exponential_smoothing(g[3m], 2, 0.3)`,
	`integral(g[2m])`, `sum by (job) (integral(g[2m] offset 1m))`, `mad_over_time(g[3m])`, `sum(g) / sum(mad_over_time(g[3m]))`, `mad_over_time(sum(g)[4m:30s])`,
	`ts_of_first_over_time(g[2m])`, `ts_of_last_over_time(g[2m] offset 1m)`, `max(ts_of_max_over_time(g[2m]))`, `ts_of_min_over_time(g[2m] @ end())`,
	`ts_of_max_over_time(sum(g offset 1m)[4m:1m])`, `ts_of_last_over_time(rate(g[1m])[3m:45s] offset 2m)`,
	`start_timestamp(g)`, `start_timestamp(sum(g))`, `start_timestamp((g offset 1m))`,
	`histogram_quantiles(sum by (le) (rate(b_bucket[2m])), "q", 0.5, 0.9)`, `histogram_quantiles(rate(b_bucket[2m]), "q", 0.1, 2)`,
	`histogram_quantiles(sum by (le, job) (b_bucket), "q", time() % 180 / 180)`,
	`sort_by_label(g, "instance")`, `sort_by_label_desc(sum by (job, instance) (g), "job")`, `sort_by_label(rate(g[1m]), "job", "instance")`,
	`limitk(2, g)`, `limitk by (job) (1, g)`, `count(limitk(3, g > 50))`, `sum(limitk(3, g))`, `limitk(2, rate(g[1m]))`, `limitk(scalar(count(g > 50)), g)`, `count(limitk(2, sum by (instance) (g)))`,
	`limit_ratio(0.5, g)`, `limit_ratio(-0.5, g)`, `sum(limit_ratio(0.3, rate(g[1m])))`, `limit_ratio(time() % 180 / 180, sum by (instance) (g))`,
	`info(g)`, `info(rate(g[1m]), {version=~".+"})`, `sum by (version) (info(sum by (job, instance) (g)))`, `info(g offset 2m)`, `info(g @ start())`,
	`info(g, {__name__="build_info"})`, `info(g, {__name__=~".+_info", version="v1"})`, `max_over_time(info(g)[3m:1m])`, `sum(g) * scalar(count(info(g)))`,
}

// changingTargets returns series that begin and end, with info series whose labels change.
func changingTargets(rng *rand.Rand) (all []promql.Series) {
	add := func(from, to int64, value func(t int64) float64, pairs ...string) {
		s := promql.Series{Metric: labels.FromStrings(pairs...)}
		for at := from; at < to; at += 15 * second {
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: value(at)})
		}
		all = append(all, s)
	}
	one := func(int64) float64 { return 1 }
	for i := range int64(6) {
		job, instance := fmt.Sprint("j", i%2), fmt.Sprint("i", i*4)
		from, change, to := noon-(5+4*i)*minute+i, noon-(2+i)*minute, noon-i/4*7*minute
		add(from, to, func(int64) float64 { return 100 * rng.Float64() }, "__name__", "g", "job", job, "instance", instance)
		add(from, change, one, "__name__", "target_info", "job", job, "instance", instance, "version", "v1")
		add(change, to, one, "__name__", "target_info", "job", job, "instance", instance, "version", "v2")
		add(from, to, one, "__name__", "build_info", "job", job, "instance", instance, "commit", fmt.Sprint(rng.IntN(100)))
		for k, le := range []string{"1", "2", "+Inf"} {
			add(from, to, func(t int64) float64 { return float64((t - from) * (int64(k) + i)) }, "__name__", "b_bucket", "job", job, "instance", instance, "le", le)
		}
	}
	return all
}

func TestExperimentalFunctionsOnEveryPath(t *testing.T) {
	suite.Large(t)
	for name, f := range parser.Functions {
		if f.Experimental {
			require.Contains(t, strings.Join(experimentalQueries, " "), name+"(")
		}
	}
	syntax := parser.Options{EnableExperimentalFunctions: true}
	rng := rand.New(rand.NewPCG(3, 4))
	w, seenBy := tenantWorldOf(t, func() []promql.Series { return changingTargets(rng) })
	whole := w.gateway(engine.Config{Tenants: tenant.Of, Syntax: syntax})
	sliced := w.gateway(engine.Config{Tenants: tenant.Of, Syntax: syntax, NoCache: true})
	sliced.SliceAt(3)
	seen := map[string]int{}
	check := func(g *gateway, names []string, req engine.Request) {
		oracle := seenBy(names...)
		oracle.syntax = syntax
		want := oracle.expect(req)
		got, err := g.Query(tenant.With(t.Context(), tenant.ScopeOf(names, "main")), req)
		if !assert.NoError(t, differs(req.Query, got, err, want), "%v: %+v", names, req) || err != nil {
			assert.NotContains(t, fmt.Sprint(err), "parse error")
			return
		}
		if vector, ok := want.Value.(promql.Vector); ok && strings.HasPrefix(req.Query, "sort") {
			for i, s := range vector {
				assert.Equal(t, s.Metric, got.Value.(promql.Vector)[i].Metric, req.Query)
			}
		}
		seen[got.Trace.Path]++
		for _, l := range got.Trace.Leaves {
			seen["cache"] += min(l.CachedSteps, 1)
		}
	}
	for _, query := range experimentalQueries {
		for round := range int64(4) {
			end := noon - (3-round)*30*second
			for _, req := range []engine.Request{{Query: query, End: noon}, {Query: query, Start: end - 10*minute, End: end, Step: 30 * second}} {
				for _, names := range [][]string{{"main"}, {"a"}, {"a", "b.c"}} {
					if len(names) > 1 && strings.Contains(query, "info(") { // Prometheus would mix their targets.
						continue
					}
					check(whole, names, req)
					check(sliced, names, req)
				}
				if round == 1 {
					whole.pinFor("a", req)
				}
			}
		}
	}
	seen["slices"] = sliced.total("engine_slices")
	for _, path := range []string{engine.PathExact, engine.PathSummary, engine.PathMixed, "cache", "slices"} {
		assert.Positive(t, seen[path], path)
	}
}

package engine_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/tenant"
)

// fleetWorld has an hour of 200 pods in 20 services, on 32 shards a metric.
func fleetWorld(b *testing.B) *world {
	w, r := newWorld(b, placement.Layout{Shards: 32, Spread: 32}), rand.New(rand.NewPCG(1, 0))
	w.now.Store(noon)
	for pod := range 200 {
		add := func(name string, rate float64, more ...string) {
			s := promql.Series{Metric: labels.FromStrings(append(more, "__name__", name, "service", fmt.Sprint("s", pod%20), "pod", fmt.Sprint("p", pod))...)}
			for t, v := noon-66*minute+r.Int64N(15*second), 1.0; t <= noon; t += 15 * second {
				s.Floats, v = append(s.Floats, promql.FPoint{T: t, F: v}), v+rate*float64(95+r.IntN(5))
			}
			oracle.Write(w.shardOf(s.Metric), s)
		}
		for i, le := range []string{"0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "2.5", "5", "10", "+Inf"} {
			add("latency_bucket", float64(int(1)<<i), "le", le)
		}
		add("requests_total", 20, "code", "200")
		add("requests_total", 1, "code", "500")
		add("pod_info", 0, "node", fmt.Sprint("n", pod%30))
	}
	return w
}

// BenchmarkPanel times one-hour panels from warm summaries, through sockets, nodes included. A leading + changes no
// value, but leaves the top of the query to Prometheus' engine.
func BenchmarkPanel(b *testing.B) {
	w := fleetWorld(b)
	for _, panel := range [][2]string{
		{"leaf", `sum by (service) (rate(requests_total[1m]))`},
		{"ratio", `sum by (service) (rate(requests_total{code="500"}[1m])) / sum by (service) (rate(requests_total[1m]))`},
		{"quantile", `histogram_quantile(0.99, sum by (service, le) (rate(latency_bucket[1m])))`},
		{"join", `sum by (node) (rate(requests_total[1m]) * on (pod) group_left (node) pod_info)`},
	} {
		hour := lastHour(panel[1], noon)
		stock := lastHour("+("+panel[1]+")", noon)
		cached, uncached := w.gateway(engine.Config{}), w.gateway(engine.Config{NoCache: true})
		cached.warm(hour)
		run := func(name string, g *gateway, req engine.Request) {
			b.Run(panel[0]+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					_, err := g.Query(b.Context(), req)
					must(b, err)
				}
			})
		}
		run("first-engine", uncached, stock)
		run("first", uncached, hour)
		twoSteps := hour
		twoSteps.Start = noon - hour.Step
		run("two-steps", uncached, twoSteps)
		run("unchanged", cached, hour)
		run("instant", cached, engine.Request{Query: panel[1], End: noon})
		hour.Exact = true
		run("exact", uncached, hour)
	}
}

// BenchmarkCheckForDeltas times queries that would be wrong over deltas, on a world that has none. The rule is a pretence.
func BenchmarkCheckForDeltas(b *testing.B) {
	w := fleetWorld(b)
	recorded := engine.Config{RawInputs: func(tenant.ID, []*labels.Matcher) [][]*labels.Matcher {
		return [][]*labels.Matcher{cluster.Whole("latency_bucket")}
	}}
	run := func(name string, cfg engine.Config, query string) {
		cfg.HotReads = math.MaxInt32 // or the queries would wait to share rounds
		g, req := w.gateway(cfg), lastHour(query, noon)
		g.warm(req)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			calls := w.calls.Load()
			for b.Loop() {
				_, err := g.Query(b.Context(), req)
				must(b, err)
			}
			b.ReportMetric(float64(w.calls.Load()-calls)/float64(b.N), "calls/op")
		})
	}
	run("plain", engine.Config{}, `sum(rate(requests_total[1m]))`)
	run("recorded", recorded, `sum(rate(requests_total[1m]))`)
	run("subquery", engine.Config{}, `rate(sum(requests_total)[5m:15s])`)
}

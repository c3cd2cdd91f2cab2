package engine_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/promjson"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/rpc"
)

// wideWorld has a span of time of pods in 300 services, of which the first has an eighth of them and a histogram. A quarter of
// the pods begin or end within it.
func wideWorld(tb testing.TB, pods int, span int64) *world {
	w, r := newWorld(tb, placement.Layout{Shards: 32, Spread: 32}), rand.New(rand.NewPCG(1, 0))
	w.now.Store(noon)
	for pod := range pods {
		job, from, to := "manifest-api", noon-span, noon
		if pod >= pods/8 {
			job = fmt.Sprint("service-", pod%299)
		}
		switch cut := from + r.Int64N(to-from); pod % 8 {
		case 0:
			from = cut
		case 1:
			to = cut
		}
		target := []string{
			"job", job, "namespace", fmt.Sprint("namespace-", pod%30), "pod", fmt.Sprintf("%s-%08x", job, r.Uint32()),
			"instance", fmt.Sprintf("10.4.%d.%d:9090", pod/256, pod%256),
		}
		add := func(name string, v, rate float64, more ...string) {
			s := promql.Series{Metric: labels.FromStrings(append(append(more, "__name__", name), target...)...)}
			for t := from; t <= to; t += 15 * second {
				s.Floats, v = append(s.Floats, promql.FPoint{T: t, F: v}), v+rate*float64(950+r.IntN(50))
			}
			oracle.Write(w.shardOf(s.Metric), s)
			w.data[s.Metric.String()] = &s
		}
		for i, le := range []string{"0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "2.5", "5", "10", "+Inf"} {
			if pod < pods/8 {
				add("latency_bucket", 1e9, float64(int(1)<<i), "le", le)
			}
		}
		add("requests_total", 1e9, 1+20*r.Float64())
		add("errors_total", 1e9, 1)
		add("build_info", 1, 0, "version", fmt.Sprint("1.", pod%3))
	}
	return w
}

func widePanels() [][2]string {
	return [][2]string{
		{"by-pod", `sum by (pod) (rate(requests_total{job="manifest-api"}[1m]))`},
		{"quantile", `histogram_quantile(0.99, sum by (le, pod) (rate(latency_bucket[1m])))`},
		{"ratio", `sum by (pod) (rate(errors_total{job="manifest-api"}[1m])) / sum by (pod) (rate(requests_total{job="manifest-api"}[1m]))`},
		{"topk", `topk(10, sum by (instance) (rate(requests_total[1m])))`},
		{"join", `sum by (version, job) (rate(requests_total[1m]) * on (namespace, pod) group_left (version) max by (namespace, pod, version) (build_info))`},
		{"divided", `max by (job) (errors_total / requests_total)`},
		{"median", `quantile by (job) (0.5, rate(requests_total[1m]))`},
	}
}

// These panels have enough groups to be spread over cores.
func TestWidePanelsEqualPrometheus(t *testing.T) {
	w := wideWorld(t, 3000, 5*minute)
	g := w.gateway(engine.Config{})
	for _, panel := range append(widePanels(),
		[2]string{"mask", `-abs(2 * requests_total) unless on (pod) build_info{version="1.1"} or errors_total > 0`},
		[2]string{"ranks", `bottomk by (job) (2, sum by (job, pod) (rate(requests_total[2m])))`},
		[2]string{"inverted", `histogram_quantile(0.5, 1 / sum by (le, pod) (rate(latency_bucket[1m])))`},
	) {
		for _, end := range []int64{noon - 30*second, noon} {
			g.check(engine.Request{Query: panel[1], Start: end - 3*minute, End: end, Step: 15 * second})
		}
		g.check(engine.Request{Query: panel[1], End: noon})
	}
	ties := engine.Request{Query: `topk(3, 1 * max by (pod) (build_info) / max by (pod) (build_info))`, Start: noon - minute, End: noon, Step: minute, Exact: true}
	first, err := g.Query(t.Context(), ties)
	require.NoError(t, err)
	for range 10 { // Replies come in any order, and the same series must win.
		again, err := g.Query(t.Context(), ties)
		require.NoError(t, err)
		require.Equal(t, first.Value, again.Value)
	}
	require.Zero(t, g.count("evaluations", "prometheus"))
	require.Positive(t, g.count("cache_requests", "hit"))
}

// replay answers a request that it has seen before without asking the node.
type replay struct {
	*world
	replies sync.Map
}

func (r *replay) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	key := addr + string(req)
	if reply, ok := r.replies.Load(key); ok {
		go done(reply.([]byte), nil)
		return func() {}
	}
	return r.world.Start(addr, m, req, offered, func(reply []byte, err error) {
		if err == nil {
			r.replies.Store(key, reply)
		}
		done(reply, err)
	})
}

// BenchmarkWide times the gateway's own work, JSON included, on panels with as many groups as full load has. A refresh
// has a tail of 22 steps when any source is late, which "tail" times alone. "cached" has none.
func BenchmarkWide(b *testing.B) {
	w := wideWorld(b, 27_000, 66*minute)
	for _, panel := range widePanels() {
		hour := lastHour(panel[1], noon)
		tail := hour
		tail.Start = noon - 21*hour.Step
		run := func(name string, req engine.Request, noCache bool) {
			b.Run(panel[0]+"/"+name, func(b *testing.B) {
				g := engine.New(engine.Config{Source: w, Pool: &replay{world: w}, Now: w.Now, NoCache: noCache})
				out := promjson.Encoder{SpillAt: 128 << 10, Spill: func([]byte) {}}
				ask := func() {
					res, err := g.Query(b.Context(), req)
					must(b, err)
					out.Value(res.Value)
				}
				for range 4 {
					ask()
				}
				b.ReportAllocs()
				for b.Loop() {
					ask()
				}
			})
		}
		run("hour", hour, true)
		run("day", engine.Request{Query: panel[1], Start: noon - 24*60*minute, End: noon, Step: minute}, true)
		run("tail", tail, true)
		run("cached", hour, false)
		run("instant", engine.Request{Query: panel[1], End: noon}, true)
	}
}

// BenchmarkWideSummary times the last 22 steps of those panels from warm summaries, nodes included.
func BenchmarkWideSummary(b *testing.B) {
	w := wideWorld(b, 27_000, 10*minute)
	for _, panel := range widePanels() {
		b.Run(panel[0], func(b *testing.B) {
			g := w.gateway(engine.Config{NoCache: true, HotReads: 1 << 30})
			req := engine.Request{Query: panel[1], Start: noon - 6*minute, End: noon - 45*second, Step: 15 * second}
			g.warm(req)
			b.ReportAllocs()
			for b.Loop() {
				_, err := g.Query(b.Context(), req)
				must(b, err)
			}
		})
	}
}

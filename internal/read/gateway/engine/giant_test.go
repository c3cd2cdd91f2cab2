package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// noisyWorld has an hour of four series and a build_info for each pod, with values that do not compress.
func noisyWorld(tb testing.TB, pods int) *world {
	w, r := newWorld(tb, placement.Layout{Shards: 32, Spread: 32}), rand.New(rand.NewPCG(1, 0))
	w.now.Store(noon)
	for pod := range pods {
		add := func(name string, value func() float64, more ...string) {
			s := promql.Series{Metric: labels.FromStrings(append(more, "__name__", name, "job", fmt.Sprint(pod%100), "pod", fmt.Sprint(pod))...)}
			for t := noon - 60*minute; t <= noon; t += 15 * second {
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: value()})
			}
			oracle.Write(w.shardOf(s.Metric), s)
			w.data[s.Metric.String()] = &s
		}
		for method := range 4 {
			add("load", r.Float64, "method", fmt.Sprint(method))
		}
		add("build_info", func() float64 { return 1 }, "version", fmt.Sprint(pod%3))
	}
	return w
}

// The replies are 3 MB, large enough to be pulled in pieces.
func TestAnExactQuantileNeedsRoomForItsRepliesOnlyOnce(t *testing.T) {
	w, req := noisyWorld(t, 400), lastHour(`quantile by (job) (0.95, load)`, noon)
	whole, sliced := w.gateway(engine.Config{Memory: 4 * 6 << 20}), w.gateway(engine.Config{Memory: 4 * 2 << 20})
	require.NotNil(t, whole.check(req))
	require.Zero(t, whole.total("engine_queued_queries"))
	require.NotNil(t, sliced.check(req))
	require.Positive(t, sliced.total("engine_slices"))
}

// BenchmarkGiantJoin times the gateway's own work on a join of 155,000 groups, more than one window of an hour holds.
func BenchmarkGiantJoin(b *testing.B) {
	w := noisyWorld(b, 31_000)
	g := engine.New(engine.Config{Source: w, Pool: &replay{world: w}, Now: w.Now, NoCache: true, Memory: 10 << 30})
	req := lastHour(`sum by (version, method) (load / on (pod) group_left (version) max by (pod, version) (build_info))`, noon)
	ask := func() {
		_, err := g.Query(b.Context(), req)
		must(b, err)
	}
	ask()
	b.ReportAllocs()
	for b.Loop() {
		ask()
	}
}

package engine_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	bench "harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

// BenchmarkEveryShard times the requests that ask all 1,024 shards, over the benchmark's fleet of 240,000 series.
func BenchmarkEveryShard(b *testing.B) {
	data, err := bench.New(bench.Config{Seed: 1, Scale: 0.02})
	must(b, err)
	w := newWorld(b, placement.Default())
	for _, s := range data.Sources {
		for _, t := range s.Service.Templates {
			ls := bench.SeriesLabels(s.Labels(0), t)
			oracle.Write(w.shardOf(ls), promql.Series{Metric: ls, Floats: []promql.FPoint{{T: 1000, F: 1}}})
		}
	}
	g, all := w.gateway(engine.Config{}), engine.Lookup{Start: math.MinInt64, End: math.MaxInt64}
	pod := all
	pod.Matchers = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "pod", data.Services[0].Sources[0].Labels(0).Get("pod"))}}
	run := func(name string, ask func() (int, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if n, err := ask(); n == 0 || err != nil {
					b.Fatal(n, err)
				}
			}
		})
	}
	run("names", func() (int, error) { r, err := g.LabelNames(b.Context(), all); return len(r), err })
	run("metrics", func() (int, error) { r, err := g.LabelValues(b.Context(), "__name__", all); return len(r), err })
	run("pods", func() (int, error) { r, err := g.LabelValues(b.Context(), "pod", all); return len(r), err })
	run("series", func() (int, error) { r, err := g.Series(b.Context(), pod); return len(r), err })
}

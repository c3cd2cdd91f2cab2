package kernel

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store"
)

// BenchmarkKernel times kernels without the store: an hour of 4 s samples, at steps of 15 s. The
// series take turns, so that the branch predictor cannot learn one by heart.
func BenchmarkKernel(b *testing.B) {
	r, series := rand.New(rand.NewPCG(1, 1)), make([]store.Samples, 256)
	for i := range series {
		s, total := &series[i], 1e6
		for at := r.Int64N(4000); at < 3_900_000; at += 4000 {
			total += float64(r.IntN(100))
			s.T, s.V = append(s.T, at+r.Int64N(20)), append(s.V, total)
		}
	}
	for _, text := range []string{
		"_", "rate(_[5m])", "irate(_[5m])", "changes(_[5m])", "avg_over_time(_[5m])", "max_over_time(_[5m])",
		"deriv(_[5m])", "stddev_over_time(_[5m])", "quantile_over_time(0.9, _[5m])",
	} {
		p, err := Compile(leaf.New(leaf.Leaf{Series: text, Reach: 300_000}))
		if err != nil {
			b.Fatal(err)
		}
		run := p.Runner()
		run.steps.Resize(leaf.Grid{Start: 300_000, Step: 15_000, N: 240})
		f := &run.frame
		f.window, f.grid, f.reach, f.out = &p.window, run.steps.Grid, p.reach, run.steps.V
		for name, eval := range map[string]func(){
			"ours":       func() { p.window.kernel(f) },
			"prometheus": func() { _ = run.evalStock(labels.EmptyLabels(), 0) },
		} {
			if name == "prometheus" && p.window.call == nil {
				continue
			}
			b.Run(strings.Split(text, "(")[0]+"/"+name, func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					f.t, f.v, f.rising = series[i%len(series)].T, series[i%len(series)].V, 0
					eval()
				}
			})
		}
	}
}

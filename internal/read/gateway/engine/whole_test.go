package engine_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

func bundledWorld(tb testing.TB) *world {
	w := newWorld(tb, placement.Layout{Shards: 32, Spread: 24, Bundled: true})
	w.now.Store(noon)
	return w
}

// addTarget writes a target's counters, and a histogram for each of two routes. odd may spoil a value.
func (w *world) addTarget(r *rand.Rand, job, instance string, from, to int64, odd func(float64) float64) {
	add := func(name string, value func(step int) float64, more ...string) {
		var points []promql.FPoint
		for t := from; t <= to; t += 15 * second {
			points = append(points, promql.FPoint{T: t, F: odd(value(len(points)))})
		}
		w.write(labels.FromStrings(append(more, "__name__", name, "job", job, "instance", instance)...), points...)
	}
	for code := range 12 {
		rate := 1000 * r.Float64()
		add("requests", func(step int) float64 { return rate * (float64(step) + 0.9*r.Float64()) }, "code", fmt.Sprint(code))
	}
	for route := range 2 {
		peak, sum := 2+5*r.Float64(), make([]float64, 200)
		for i, le := range []string{"-1", "0", "1", "2", "4", "8", "16", "32", "64", "128", "256", "+Inf"} {
			total := 0.0
			add("latency_bucket", func(step int) float64 {
				total += math.Floor(100 * r.Float64() * math.Exp(-(float64(i)-peak)*(float64(i)-peak)))
				sum[step] += total
				return sum[step]
			}, "le", le, "route", fmt.Sprint(route))
		}
	}
}

func sourcePanels() []string {
	return []string{
		`topk(3, sum by (instance) (rate(requests[1m])))`,
		`2 * bottomk(2, avg by (instance, job) (requests offset 1m))`,
		`quantile by (instance) (0.3, rate(requests[1m]))`,
		`histogram_quantile(0.9, sum by (le, instance) (rate(latency_bucket[1m])))`,
		`histogram_quantile(0, sum without (route) (latency_bucket))`,
		`max_over_time(histogram_quantile(1, sum by (le, instance) (increase(latency_bucket[1m])))[2m:30s])`,
	}
}

// warmEverywhere waits for both warm replicas of every shard. One that lacked a shard's summary would split that bundle.
func (w *world) warmEverywhere(req engine.Request) {
	w.gateway(engine.Config{}).warm(req)
	for _, n := range w.nodes {
		n.noLease.Store(-1)
		w.gateway(engine.Config{}).awaitSummary(req)
		n.noLease.Store(0)
	}
}

func TestWhatLiesWholeOnANodeIsFinishedThere(t *testing.T) {
	w, r := bundledWorld(t), rand.New(rand.NewPCG(1, 0))
	for i := range 160 {
		w.addTarget(r, fmt.Sprint("job-", i%7), fmt.Sprint(i), noon-10*minute, noon, func(v float64) float64 { return v })
	}
	for _, text := range sourcePanels()[:4] {
		req, pool := engine.Request{Query: text, Start: noon - 8*minute, End: noon, Step: 15 * second}, &tap{world: w}
		g, plain, want := w.gateway(engine.Config{Pool: pool, NoCache: true}), w.gateway(engine.Config{Pool: pool, NoCache: true}), w.expect(req)
		g.FinishOnShards(true)
		plain.FinishOnShards(false)
		for _, path := range []string{engine.PathExact, engine.PathSummary} {
			if path == engine.PathSummary {
				w.warmEverywhere(req)
			}
			bytes := pool.bytesOf(func() { require.Equal(t, path, g.checkAgainst(req, want).Trace.Path) })
			require.Less(t, bytes, pool.bytesOf(func() { plain.checkAgainst(req, want) })*2/3, "%s on the %s path", text, path)
		}
	}
}

func TestFinishingOnNodesChangesNoAnswer(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, r := bundledWorld(t), rand.New(rand.NewPCG(seed, 0))
			odd := func(v float64) float64 {
				if r.IntN(3000) == 0 {
					return oracle.Pick(r, math.NaN(), math.Inf(1), -v, 0)
				}
				return v
			}
			for i := range 24 { // An address passes to another job, after a gap or, with an odd seed, perhaps while the first still has it.
				cut := noon - 6*minute - r.Int64N(4*minute)
				w.addTarget(r, fmt.Sprint("job-", i%7), fmt.Sprint(i), noon-14*minute, cut, odd)
				w.addTarget(r, fmt.Sprint("next-", i%5), fmt.Sprint(i), cut+5*minute+15*second-int64(seed%2)*r.Int64N(6*minute), noon, odd)
			}
			for _, text := range sourcePanels() {
				g := w.gateway(engine.Config{})
				g.FinishOnShards(true)
				g.check(engine.Request{Query: text, Start: noon - 12*minute, End: noon, Step: 15 * second})
				g.check(engine.Request{Query: text, End: noon - r.Int64N(10*minute)})
			}
		})
	}
}

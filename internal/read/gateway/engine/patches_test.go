package engine_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/promjson"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/rpc"
)

// A lateFleet scrapes pods every 15 s, and delivers each one's samples after its own delay.
type lateFleet struct {
	*world
	pods     []*latePod
	received atomic.Int64 // bytes of replies
}

type latePod struct {
	target            []string
	next, until, late int64
}

func (f *lateFleet) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	return f.world.Start(addr, m, req, offered, func(reply []byte, err error) {
		f.received.Add(int64(len(reply)))
		done(reply, err)
	})
}

// newLateFleet makes one pod in a hundred two to four minutes late.
func newLateFleet(tb testing.TB, layout placement.Layout, pods int, history int64) *lateFleet {
	f := &lateFleet{world: newWorld(tb, layout)}
	f.now.Store(noon)
	for i := range pods {
		p := f.add(noon - history)
		if i%100 == 7 {
			p.late = 2*minute + int64(i)*1009%(2*minute)
		}
	}
	f.advance(0)
	return f
}

func (f *lateFleet) add(from int64) *latePod {
	n := len(f.pods)
	f.pods = append(f.pods, &latePod{
		target: []string{"job", fmt.Sprint("service-", n%41), "pod", fmt.Sprint("pod-", n), "instance", fmt.Sprintf("10.4.%d.%d:9090", n/256, n%256)},
		next:   from + int64(n)*613%(15*second), until: 2 * noon,
	})
	return f.pods[n]
}

func (p *latePod) series(name, code string) labels.Labels {
	return labels.FromStrings(append([]string{"__name__", name, "code", code}, p.target...)...)
}

func (f *lateFleet) advance(by int64) {
	now := f.now.Add(by)
	for n, p := range f.pods {
		for k, name := range []string{"requests_total", "requests_total", "requests_total", "errors_total"} {
			var points []promql.FPoint
			for t := p.next; t <= now-p.late && t < p.until+15*second; t += 15 * second {
				age := float64(t-noon+100*minute) / 1000
				points = append(points, promql.FPoint{T: t, F: float64(1+k+n*7919%1009) * (100*age + float64(t*7919%997))})
				if t >= p.until {
					points[len(points)-1].F = partial.Absent()
				}
			}
			f.write(p.series(name, fmt.Sprint(k%3)), points...)
		}
		for p.next <= now-p.late {
			p.next += 15 * second
		}
	}
}

func latePanels() [][2]string {
	return [][2]string{
		{"by-pod", `sum by (pod) (rate(requests_total{job=~"service-[1-5]"}[1m]))`},
		{"topk", `topk(10, sum by (instance) (rate(requests_total[1m])))`},
		{"divided", `max by (job) (errors_total / requests_total{code="0"})`},
		{"quantile", `quantile by (job) (0.9, rate(requests_total[1m]))`},
		{"offset", `avg without (code) (requests_total offset 40s) - count by (job, pod, instance) (requests_total offset -20s)`},
		{"subquery", `max(max_over_time(sum by (pod) (rate(requests_total[1m]))[2m:30s]))`},
		{"distinct", `count by (pod) (count by (pod, code) (requests_total))`},
	}
}

func TestPatchedRefreshesEqualPrometheus(t *testing.T) {
	for seed := range *seeds / 2 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, r := newLateFleet(t, small, 40, 12*minute), rand.New(rand.NewPCG(seed, 0))
			g := f.gateway(engine.Config{})
			g.PatchAll()
			for round := range 24 {
				switch p := oracle.Pick(r, f.pods...); r.IntN(8) {
				case 0:
					p.late = oracle.Pick(r, 20*second, 50*second, 3*minute)
				case 1:
					p.late = 0
				case 2:
					p.until = min(p.until, p.next)
				case 3:
					f.add(f.now.Load() - 150*second).late = 2 * minute
				case 4: // one stray sample
					f.write(p.series("requests_total", "0"), promql.FPoint{T: p.next - 90*second - 1 - int64(round), F: 5})
				}
				f.advance(5*second + r.Int64N(20*second))
				for _, text := range latePanels() {
					p := panel{query: text[1], span: []int64{8 * minute, 2 * minute}[seed/2%2], step: 15 * second}
					if round == 8 && seed%2 == 0 {
						g.warm(p.request(f.now.Load()))
					}
					g.check(p.request(f.now.Load()))
				}
			}
			require.Greater(t, g.total("engine_patches"), 50)
		})
	}
}

// patching returns a gateway whose next refresh of p is patched.
func (f *lateFleet) patching(p panel) *gateway {
	g := f.gateway(engine.Config{})
	g.PatchAll()
	for range 30 {
		f.advance(3 * second)
		g.check(p.request(f.now.Load()))
	}
	require.Positive(f.tb, g.total("engine_patches"))
	return g
}

func TestAPatchMissesNoSampleThatIsOnlyALittleLate(t *testing.T) {
	for age := 2 * second; age < minute; age += 6 * second {
		f, p := newLateFleet(t, small, 10, 12*minute), panel{query: `sum by (pod) (requests_total)`, span: 8 * minute, step: second}
		g := f.patching(p)
		for _, pod := range f.pods[:6] {
			f.write(pod.series("requests_total", "0"), promql.FPoint{T: f.now.Load() - age - 1, F: 5})
		}
		g.check(p.request(f.now.Load()))
	}
}

func TestAWindowKeepsNothingPastRetention(t *testing.T) {
	f, p := newLateFleet(t, small, 10, 12*minute), panel{query: `sum by (pod) (rate(requests_total[5m]))`, span: minute, step: second}
	g := f.patching(p)
	for _, sh := range f.shards {
		sh.Sweep(f.now.Load() - 4*minute)
	}
	want, err := f.gateway(engine.Config{NoCache: true}).Query(t.Context(), p.request(f.now.Load()))
	require.NoError(t, err)
	got, err := g.Query(t.Context(), p.request(f.now.Load()))
	require.NoError(t, err)
	require.Equal(t, want.Value, got.Value)
}

func TestALateSourceCostsOnlyItsOwnSteps(t *testing.T) {
	f := newLateFleet(t, small, 1500, 8*minute)
	patched, plain := f.gateway(engine.Config{Pool: f}), f.gateway(engine.Config{Pool: f})
	plain.PatchNone()
	bytes := map[*gateway]int64{}
	for range 6 {
		f.advance(10 * second)
		for _, g := range []*gateway{patched, plain} {
			_, err := g.Query(t.Context(), lastHour(latePanels()[1][1], f.now.Load()/15_000*15_000))
			require.NoError(t, err)
			bytes[g] = f.received.Swap(0)
		}
	}
	require.Less(t, bytes[patched], bytes[plain]/3)
}

func TestAQuantileIsRefreshedThroughItsLastBands(t *testing.T) {
	f := newLateFleet(t, small, 1200, 7*minute)
	cached, plain := f.gateway(engine.Config{Pool: f}), f.gateway(engine.Config{Pool: f, NoCache: true})
	p, bytes := panel{query: `quantile by (code) (0.9, rate(requests_total[1m]))`, span: 5 * minute, step: 15 * second}, map[*gateway]int64{}
	for range 5 {
		f.advance(10 * second)
		want := f.expect(p.request(f.now.Load()))
		for _, g := range []*gateway{cached, plain} {
			g.checkAgainst(p.request(f.now.Load()), want)
			bytes[g] = f.received.Swap(0)
		}
	}
	require.Less(t, bytes[cached], bytes[plain]/3)
}

// BenchmarkLateRefresh times a refresh from summaries, nodes included, with as many pods as full load has.
func BenchmarkLateRefresh(b *testing.B) {
	f := newLateFleet(b, placement.Layout{Shards: 32, Spread: 24, Bundled: true}, 27_000, 12*minute)
	for _, text := range latePanels()[:4] {
		p := panel{query: text[1], span: 10 * minute, step: 15 * second}
		f.gateway(engine.Config{}).warm(p.request(f.now.Load()))
		for _, mode := range []string{"whole", "patched"} {
			b.Run(text[0]+"/"+mode, func(b *testing.B) {
				g := f.gateway(engine.Config{Pool: f})
				if mode == "whole" {
					g.PatchNone()
				}
				var gateway time.Duration
				refresh := func() {
					b.StopTimer()
					f.advance(10 * second)
					f.upkeep()
					f.received.Store(0)
					b.StartTimer()
					pprof.Do(timing.Start(b.Context()), pprof.Labels("in", text[0]+"/"+mode), func(ctx context.Context) {
						_, err := g.Query(ctx, p.request(f.now.Load()))
						must(b, err)
						timing.Of(ctx).Lap(timing.Evaluate)
						spent := timing.Of(ctx).Breakdown().Spent
						gateway += spent[timing.Merge] + spent[timing.Evaluate]
					})
				}
				for range 5 {
					refresh()
				}
				gateway = 0
				b.ReportAllocs()
				for b.Loop() {
					refresh()
				}
				b.ReportMetric(float64(f.received.Load())/1000, "kB/op")
				b.ReportMetric(gateway.Seconds()*1000/float64(b.N), "gateway-ms/op")
			})
		}
	}
}

func TestACheapPanelExpectsTheLatenessOfOtherMetrics(t *testing.T) {
	f := newLateFleet(t, small, 10, 20*minute)
	g := f.gateway(engine.Config{})
	refresh := func(text string) (secondRounds int) {
		before := g.count("cache_requests", "longer_tail")
		for range 5 {
			f.advance(15 * second)
			g.check(lastHour(text, f.now.Load()))
		}
		return g.count("cache_requests", "longer_tail") - before
	}
	require.Positive(t, refresh(`sum(requests_total)`))
	require.Zero(t, refresh(`sum(errors_total)`))
}

func TestAViewIsEncodedAsItsMatrix(t *testing.T) {
	g := hourOfData(t).gateway(engine.Config{})
	for _, text := range []string{`g`, `g > 200 or h`, `g > 1e9`} {
		var plain, viewed promjson.Encoder
		g.check(lastHour(text, noon-minute))
		req := lastHour(text, noon)
		plain.Value(g.check(req).Value)
		req.TakesView = true
		res, err := g.Query(t.Context(), req)
		require.NoError(t, err)
		require.IsType(t, cache.LazyMatrix{}, res.Value)
		viewed.Value(res.Value)
		require.Equal(t, string(plain.Buf), string(viewed.Buf))
	}
}

package summary

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
)

const interval = 4 * second

// feeder writes counters every 4 s, each at its own phase. Every hundredth is three minutes late, if late is set.
type feeder struct {
	w       *world
	r       *rand.Rand
	streams map[cluster.ShardID][]stream
}

type stream struct {
	ref         batch.Ref
	next, delay int64
	value       float64
}

func newFeeder(w *world, n int, history int64, late bool, lset func(i int) labels.Labels) *feeder {
	f := &feeder{w: w, r: rand.New(rand.NewPCG(1, 1)), streams: map[cluster.ShardID][]stream{}}
	for i := range n {
		id, first := w.Map().ShardOf(lset(i)), w.now()-history+f.r.Int64N(interval)
		s := stream{ref: w.shards[id].Append(lset(i), first, 0).Refs[0], next: first + interval}
		if late && i%100 == 0 {
			s.delay = 3 * minute
		}
		f.streams[id] = append(f.streams[id], s)
	}
	for t := w.now() - history; t <= w.now(); t += interval {
		f.writeUntil(t)
		if t == w.now()-4*minute {
			for _, sh := range w.shards {
				sh.Flush()
			}
		}
	}
	return f
}

func (f *feeder) writeUntil(t int64) {
	for id, streams := range f.streams {
		f.w.shards[id].Write(func(b *batch.Builder) {
			for i := range streams {
				for s := &streams[i]; s.next+s.delay <= t; s.next += interval {
					s.value += float64(f.r.IntN(100))
					b.Float(s.ref, s.next, s.value)
				}
			}
		})
	}
}

func instance(i int) labels.Labels {
	return named("m", "instance", "10.0.0."+strconv.Itoa(i), "job", "api", "pod", "api-"+strconv.Itoa(i/3), "service", "service-"+strconv.Itoa(i%300))
}

func timed(total *time.Duration, f func()) {
	began := time.Now()
	f()
	*total += time.Since(began)
}

// BenchmarkFleetWideSum runs five minutes of one shard with 10,000 members. A reader, if
// there is one, asks every second for the last four minutes, as a cache does when a source is late.
func BenchmarkFleetWideSum(b *testing.B) {
	for _, late := range []bool{false, true} {
		for _, reading := range []bool{false, true} {
			b.Run(fmt.Sprintf("late=%v/reading=%v", late, reading), func(b *testing.B) {
				w, l := newWorld(b, 1, Config{}), sumOf(true)
				f := newFeeder(w, 10_000, 10*minute, late, instance)
				id := w.add(l, anHour())
				w.settle()
				var upkeep, reads time.Duration
				seconds := 0
				for b.Loop() {
					for range 300 {
						f.writeUntil(w.clock.Add(second))
						timed(&upkeep, w.settle)
						seconds++
						if reading {
							timed(&reads, func() { require.True(b, w.read(id, l, w.last(4*minute, step)).whole()) })
						}
					}
				}
				b.ReportMetric(upkeep.Seconds()*1e3*60/float64(seconds), "upkeep-ms/min")
				b.ReportMetric(reads.Seconds()*1e6/float64(seconds), "µs/read")
			})
		}
	}
}

// BenchmarkShard times warm-up and reads of one shard with 10,000 series and an hour of samples.
func BenchmarkShard(b *testing.B) {
	w := newWorld(b, 1, Config{})
	f := newFeeder(w, 10_000, 64*minute, true, instance)
	byPod := sumOf(true, "pod", "service")
	for _, l := range []*leaf.Leaf{sumOf(true), byPod} {
		b.Run("warm/"+l.String(), func(b *testing.B) {
			for b.Loop() {
				id := w.add(l, anHour())
				w.settle()
				b.ReportMetric(float64(w.bytes.Load()), "bytes")
				w.remove(id)
			}
		})
	}
	sumID, byPodID := w.add(sumOf(true), anHour()), w.add(byPod, anHour())
	w.settle()
	f.writeUntil(w.clock.Add(7 * second))
	for _, p := range w.parts() {
		require.NoError(b, p.seal(newScratch(p.feed), nil, false))
	}
	for _, c := range []struct {
		id plan.ID
		l  *leaf.Leaf
	}{{sumID, sumOf(true)}, {byPodID, filtered(byPod, nil, equal("pod", "api-7"))}, {byPodID, filtered(byPod, nil, equal("service", "service-7"))}} {
		for _, g := range []leaf.Grid{w.last(hour, step), w.last(2*step, step), leaf.Instant(w.now())} {
			b.Run(fmt.Sprintf("read/%s/steps=%d", c.l, g.N), func(b *testing.B) {
				for b.Loop() {
					if !w.read(c.id, c.l, g).whole() {
						b.Fatal("not covered")
					}
				}
			})
			b.Run(fmt.Sprintf("scan/%s/steps=%d", c.l, g.N), func(b *testing.B) {
				for b.Loop() {
					if _, err := scan.Into(context.Background(), partial.New(c.l, g), w.shards[0].Shard, c.l, g); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func heapInUse() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkManySummaries keeps 50,000 one-hour summaries of 500 metrics on 680 of 1,024 shards, with one core.
// Each selects the four series of one pod, so most of the million pairs of a summary and a shard are empty.
func BenchmarkManySummaries(b *testing.B) {
	const metrics, pods = 500, 100
	w := newWorld(b, 1024, Config{})
	for i := 680; i < 1024; i++ {
		w.Map().Shards[i].Warm = nil
	}
	f := newFeeder(w, metrics*pods*4, 64*minute, true, func(i int) labels.Labels {
		return named("m"+strconv.Itoa(i/4/pods)+"_total", "pod", strconv.Itoa(i/4%pods), "code", strconv.Itoa(i%4))
	})
	w.change(func(p *plan.Plan, d *plan.Delta) {
		for i := range metrics * pods {
			l := *sumOf(true)
			l.Matchers = append(selector("m"+strconv.Itoa(i/pods)+"_total"), equal("pod", strconv.Itoa(i%pods)))
			d.Add(p, leaf.New(l), anHour(), "")
		}
	})
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var warm, upkeep, holdings, change time.Duration
	before := heapInUse()
	timed(&warm, w.settle)
	heap, charged, seconds := heapInUse()-before, w.bytes.Load(), 0
	w.AllHoldings()
	for b.Loop() {
		for range 120 {
			f.writeUntil(w.clock.Add(second))
			timed(&upkeep, func() { w.tick(b.Context()) })
			timed(&holdings, func() { w.ChangedHoldings(); w.Warm() })
			seconds++
		}
	}
	w.add(sumOf(true), anHour())
	timed(&change, func() { w.tick(b.Context()) })
	b.ReportMetric(float64(len(w.parts())), "parts")
	b.ReportMetric(warm.Seconds(), "warm-s")
	b.ReportMetric(heap/1e6, "heap-MB")
	b.ReportMetric(float64(charged)/1e6, "charged-MB")
	b.ReportMetric(upkeep.Seconds()*1e3/float64(seconds), "upkeep-ms/s")
	b.ReportMetric(holdings.Seconds()*1e3/float64(seconds), "holdings-ms")
	b.ReportMetric(change.Seconds()*1e3, "plan-change-ms")
}

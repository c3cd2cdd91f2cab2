package host

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// scraper owns some series in every shard, and sends one sample of each at a time, as a gateway would in one tick.
type scraper struct {
	rig  *rig
	refs [][]batch.Ref
	t    int64
}

func (r *rig) newScraper(name, perShard int) *scraper {
	s := &scraper{rig: r}
	var frame batch.Frame
	for _, id := range r.shards() {
		var b batch.Builder
		for i := range perShard {
			b.Define(labels.FromStrings("__name__", fmt.Sprint("m", i%10), "job", fmt.Sprint(name), "instance", fmt.Sprint(id, ":", i)))
		}
		frame = append(frame, batch.Entry{Shard: id, Data: b.Append(nil)})
	}
	for _, out := range r.send(frame) {
		require.Equal(r.tb, batch.Committed, out.Status, out.Cause)
		s.refs = append(s.refs, out.Result.Refs)
	}
	return s
}

func (s *scraper) scrape() (failed bool) {
	s.t += 4000
	frame := make(batch.Frame, 0, len(s.refs))
	var b batch.Builder
	for _, id := range s.rig.shards() {
		b.Reset()
		for i, ref := range s.refs[id] {
			b.Float(ref, s.t+int64(i), float64(s.t*int64(i)%9973)/7)
		}
		frame = append(frame, batch.Entry{Shard: id, Data: b.Append(nil)})
	}
	return slices.ContainsFunc(s.rig.send(frame), func(o batch.Outcome) bool { return o.Status != batch.Committed })
}

// BenchmarkWrite drives three nodes with 1,024 shards from four closed-loop senders. CPU is that of all of them.
func BenchmarkWrite(b *testing.B) {
	for _, perShard := range []int{5, 25, 250} {
		b.Run(fmt.Sprint("samples_per_entry=", perShard), func(b *testing.B) {
			r := newRig(b, 3, 1024, nil)
			r.heal()
			var scrapers []*scraper
			for i := range 4 {
				scrapers = append(scrapers, r.newScraper(i, perShard))
			}
			var senders sync.WaitGroup
			var failed atomic.Int64
			var peak int64
			version, cpu := r.control.Map().Version, cpuTime()
			b.ResetTimer()
			for _, s := range scrapers {
				senders.Go(func() {
					for range b.N {
						for s.scrape() {
							failed.Add(1)
							time.Sleep(100 * time.Millisecond)
						}
						if s == scrapers[0] {
							peak = max(peak, r.host(0).log.Size())
						}
					}
				})
			}
			senders.Wait()
			b.StopTimer()
			samples := float64(b.N * len(scrapers) * 1024 * perShard)
			b.ReportMetric(samples/b.Elapsed().Seconds(), "samples/s")
			b.ReportMetric(float64(cpuTime()-cpu)/samples, "cpu-ns/sample")
			b.ReportMetric(float64(failed.Load()), "refusals")
			b.ReportMetric(float64(r.control.Map().Version-version), "view-changes")
			b.ReportMetric(float64(peak)/(1<<20), "peak-log-MiB")
		})
	}
}

// BenchmarkGateways has open-loop gateways that each send a small frame to each of three nodes, at random moments and
// every 100 ms on average. CPU includes theirs.
func BenchmarkGateways(b *testing.B) {
	for _, gateways := range []int{1, 8, 40} {
		b.Run(fmt.Sprint("gateways=", gateways), func(b *testing.B) {
			var syncs atomic.Int64
			r := newRig(b, 3, 3, func(cfg *Config) {
				cfg.Sync = func(f *os.File) error { syncs.Add(1); return f.Sync() }
			})
			r.heal()
			var mu sync.Mutex
			var waits []time.Duration
			var senders sync.WaitGroup
			syncs.Store(0)
			cpu := cpuTime()
			b.ResetTimer()
			for i := range gateways {
				s, rng := r.newScraper(i, 50), rand.New(rand.NewPCG(uint64(i), 0))
				senders.Go(func() {
					for start, i := time.Now(), 0; i < b.N; i++ {
						at := start.Add(time.Duration((float64(i) + rng.Float64()) * float64(100*time.Millisecond)))
						time.Sleep(time.Until(at))
						s.scrape()
						mu.Lock()
						waits = append(waits, time.Since(at))
						mu.Unlock()
					}
				})
			}
			senders.Wait()
			slices.Sort(waits)
			b.ReportMetric(100*float64(cpuTime()-cpu)/float64(b.Elapsed())/3, "%core/node")
			b.ReportMetric(float64(syncs.Load())/b.Elapsed().Seconds()/3, "fsyncs/s/node")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkIdle reports the share of a core that a node uses with nothing to do.
func BenchmarkIdle(b *testing.B) {
	for _, shards := range []int{3, 1024} {
		b.Run(fmt.Sprint("shards=", shards), func(b *testing.B) {
			newRig(b, 3, shards, nil).heal()
			time.Sleep(2 * time.Second)
			cpu := cpuTime()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(100*float64(cpuTime()-cpu)/float64(b.Elapsed())/3, "%core/node")
		})
	}
}

// BenchmarkRecovery times each step after a fault, on three nodes with 1,024 shards, 102,400 series and five minutes of
// samples in the log.
func BenchmarkRecovery(b *testing.B) {
	for b.Loop() {
		timed := func(unit string, f func()) {
			start := time.Now()
			f()
			b.ReportMetric(time.Since(start).Seconds(), unit)
		}
		var r *rig
		timed("s-first-write", func() { r = newRig(b, 3, 1024, nil); r.write() })
		r.heal()
		s := r.newScraper(0, 100)
		for range 75 {
			require.False(b, s.scrape())
		}
		timed("s-failover", func() { r.kill(0); r.write() })
		timed("s-rejoin", func() { r.start(0); r.heal() })
		timed("s-leave", func() { r.host(0).Leave(b.Context()); r.kill(0); r.write() })
		r.nodes[0].dir = b.TempDir()
		timed("s-rebuild", func() { r.start(0); r.heal() })
		for i := range r.nodes {
			r.kill(i)
		}
		timed("s-restart-all", func() { inParallel(3, 3, r.start); r.write(); r.heal() })
	}
}

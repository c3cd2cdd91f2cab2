package scan_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store/storetest"
)

// counters writes span milliseconds of counters as scrapes do, every 4 s. A tenth of the
// timestamps are a few milliseconds late. As on a node, a checkpoint follows every 5 minutes.
func counters(b *testing.B, n int, span int64) *storetest.Shard {
	sh, r := storetest.New(b), rand.New(rand.NewPCG(1, 1))
	refs := sh.Write(func(w *batch.Builder) {
		for i := range n {
			w.Float(w.Define(labels.FromStrings("__name__", "m", "cluster", "east", "code", "200", "instance", "10.0.0."+strconv.Itoa(i),
				"job", "api", "pod", "api-"+strconv.Itoa(i/10), "service", "service-"+strconv.Itoa(i%100))), epoch-4000, 0)
		}
	}).Refs
	values := make([]float64, n)
	for at := epoch; at < epoch+span; at += 4000 {
		sh.Write(func(w *batch.Builder) {
			for i, ref := range refs {
				values[i] += float64(r.IntN(100))
				w.Float(ref, at+int64(i*37%3900+max(0, r.IntN(50)-44)), values[i])
			}
		})
		checkpointIfDue(b, sh, at-epoch)
	}
	return sh
}

func checkpointIfDue(b *testing.B, sh *storetest.Shard, age int64) {
	if (age+3*minute)%(5*minute) == 0 {
		sh.Flush()
		if err := sh.Compact(); err != nil {
			b.Fatal(err)
		}
	}
}

// evict touches more memory than the processor's caches hold. A node reads a series seldom, and so finds it in none of them.
func evict(memory []byte) {
	for i := 0; i < len(memory); i += 64 {
		memory[i]++
	}
}

func benchmarkScan(b *testing.B, sh *storetest.Shard, l leaf.Leaf, g leaf.Grid) {
	if l.Op != leaf.None && l.Grouping == nil {
		l.Grouping = []string{"service"}
	}
	compiled := leafOf(l)
	b.Run(compiled.String()+"/steps="+strconv.Itoa(g.N), func(b *testing.B) {
		var took []float64
		var cost scan.Cost
		for memory := make([]byte, 96<<20); b.Loop(); {
			evict(memory)
			start := time.Now()
			var err error
			if cost, err = scan.Into(b.Context(), partial.New(compiled, g), sh.Shard, compiled, g); err != nil {
				b.Fatal(err)
			}
			took = append(took, float64(time.Since(start))/float64(cost.Series))
		}
		slices.Sort(took)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(took[len(took)/2], "ns/series")
		b.ReportMetric(took[0], "best-ns/series")
		b.ReportMetric(float64(cost.Series), "series")
	})
}

func BenchmarkHour(b *testing.B) {
	sh := counters(b, 20_000, 65*minute)
	hour, now := leaf.Grid{Start: epoch + 5*minute, Step: 15_000, N: 240}, leaf.Instant(epoch+65*minute)
	for _, l := range []leaf.Leaf{
		{Op: leaf.Sum, Series: "rate(_[W])", Reach: minute},
		{Op: leaf.Sum, Series: "irate(_[W])", Reach: 5 * minute},
		{Op: leaf.Sum, Series: "_", Reach: 5 * minute},
	} {
		benchmarkScan(b, sh, l, hour)
		benchmarkScan(b, sh, l, now)
	}
	for _, l := range []leaf.Leaf{
		{Op: leaf.Sum, Series: "avg_over_time(_[W])"},
		{Op: leaf.Max, Series: "max_over_time(_[W])"},
		{Op: leaf.Avg, Series: "deriv(_[W])"},
		{Op: leaf.Sum, Series: "quantile_over_time(0.9, _[W])"},
		{Op: leaf.Sum, Series: "(irate(_[W]) * 8) > 0"},
		{Op: leaf.TopK, Param: 5, Series: "_"},
		{Op: leaf.Quantile, Param: 0.9, Series: "_"},
		{Op: leaf.Distinct, Of: []string{"pod"}, Series: "_"},
		{Series: "rate(_[W])"},
	} {
		l.Reach = 5 * minute
		benchmarkScan(b, sh, l, hour)
	}
}

// BenchmarkOdd scans series that share nothing: sparse ones, those that keep going stale, and those with late samples.
func BenchmarkOdd(b *testing.B) {
	for _, kind := range []string{"sparse", "stale", "late"} {
		b.Run(kind, func(b *testing.B) {
			sh, r := storetest.New(b), rand.New(rand.NewPCG(1, 1))
			refs := sh.Write(func(w *batch.Builder) {
				for i := range 5000 {
					w.Define(labels.FromStrings("__name__", "m", "instance", strconv.Itoa(i), "service", strconv.Itoa(i%100)))
				}
			}).Refs
			for at := epoch; at < epoch+65*minute; at += 4000 {
				sh.Write(func(w *batch.Builder) {
					for _, ref := range refs {
						t, v, rare := at+r.Int64N(3000), float64(at-epoch)+float64(r.IntN(100)), r.IntN(50) == 0
						switch {
						case kind == "sparse" && !rare:
							continue
						case kind == "stale" && rare:
							v = partial.Absent()
						case kind == "late" && rare:
							t, v = t-6*minute, v-float64(6*minute)
						}
						w.Float(ref, t, v)
					}
				})
				checkpointIfDue(b, sh, at-epoch)
			}
			l := leaf.Leaf{Op: leaf.Sum, Series: "rate(_[W])", Reach: 5 * minute}
			benchmarkScan(b, sh, l, leaf.Grid{Start: epoch + 5*minute, Step: 15_000, N: 240})
			benchmarkScan(b, sh, l, leaf.Instant(epoch+65*minute))
		})
	}
}

func BenchmarkDay(b *testing.B) {
	const day = 24 * 60 * minute
	sh := counters(b, 500, day)
	benchmarkScan(b, sh, leaf.Leaf{Op: leaf.Sum, Series: "increase(_[W])", Reach: day}, leaf.Instant(epoch+day))
	benchmarkScan(b, sh, leaf.Leaf{Op: leaf.Sum, Series: "quantile_over_time(0.9, _[W])", Reach: day}, leaf.Instant(epoch+day))
	for _, step := range []int64{2 * minute, 15 * minute} {
		benchmarkScan(b, sh, leaf.Leaf{Op: leaf.Sum, Series: "rate(_[W])", Reach: minute}, leaf.Between(epoch, epoch+day, step))
	}
}

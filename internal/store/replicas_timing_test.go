package store_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// A pairLoad is two hours of scrapes. Half of its series are the buckets of histograms, ten to each.
type pairLoad struct {
	name     string
	replicas []string
	misses   func(replica string, scrape int) bool
	uneven   bool // the target sets its own timestamps, 10 to 20 s apart, as cAdvisor does
}

const (
	pairSeries, pairScrapes = 1000, 480
	pairInterval            = 15_000
	noBuckets               = "uneven pair with no histograms" // cAdvisor has none
)

func pairLoads() []pairLoad {
	pair := []string{"a", "b"}
	never := func(string, int) bool { return false }
	stops := func(who string, at int) func(string, int) bool {
		return func(replica string, scrape int) bool { return replica == who && scrape >= at }
	}
	return []pairLoad{
		{"one sender", []string{""}, never, false},
		{"both well", pair, never, false},
		{"b gone", pair, stops("b", 100), false},
		{"a gone", pair, stops("a", 100), false},
		{"a stops", pair, stops("a", 360), false},
		{"a misses 1 in 20", pair, func(replica string, scrape int) bool { return replica == "a" && scrape%20 == 9 }, false},
		{"uneven one sender", []string{""}, never, true},
		{"uneven pair", pair, never, true},
		{noBuckets, pair, never, true},
	}
}

// write returns the time for each sample, and that of the slowest scrape for each series.
func (l pairLoad) write(sh *storetest.Shard) (mean, worst time.Duration) {
	refs, last, samples := map[string][]batch.Ref{}, map[string]int64{}, 0
	rng, measured, next := rand.New(rand.NewPCG(1, 0)), int64(0), int64(0)
	names := []string{"le", "code"}
	if l.name == noBuckets {
		names[0] = "cpu"
	}
	for scrape := range pairScrapes {
		for rank, replica := range l.replicas {
			if l.misses(replica, scrape) {
				continue
			}
			t := int64(scrape)*pairInterval + int64(rank)*4000
			for ; next <= t; next += 10_000 + rng.Int64N(10_000) {
				measured = next
			}
			if l.uneven && measured == last[replica] {
				continue
			}
			if l.uneven {
				t, last[replica] = measured, measured
			}
			var w batch.Builder
			defines := refs[replica] == nil
			for i := range pairSeries {
				if defines {
					lset := labels.FromStrings("__name__", "m", "instance", strconv.Itoa(i/20), names[i/10%2], strconv.Itoa(i%10))
					refs[replica] = append(refs[replica], w.Define(storetest.Sample{Labels: lset, Replica: replica}.Stream()))
				}
				w.Float(refs[replica][i], t, float64(t/100*int64(i%7)+t*int64(i)%97))
			}
			entry, began := w.Append(nil), time.Now()
			res := sh.Entry(entry)
			mean += time.Since(began)
			samples += pairSeries
			if defines {
				refs[replica] = res.Refs
			} else {
				worst = max(worst, time.Since(began))
			}
		}
		if scrape%20 == 19 {
			sh.Sweep(math.MinInt64)
		}
		if scrape%40 == 19 {
			sh.Flush()
		}
	}
	return mean / time.Duration(samples), worst / pairSeries
}

// BenchmarkPairs writes each load, and then reads the last hour of every series as a query does.
func BenchmarkPairs(b *testing.B) {
	for _, load := range pairLoads() {
		b.Run(load.name, func(b *testing.B) {
			sh, before := storetest.New(b), liveHeap()
			mean, worst := load.write(sh)
			heap := liveHeap() - before
			hour := store.Range{MinT: pairScrapes * pairInterval / 2, MaxT: pairScrapes * pairInterval}
			for b.Loop() {
				found, err := sh.Selection(nil, hour.MinT, hour.MaxT).ForOneRead([]string{}).Next(nil, math.MaxInt)
				require.NoError(b, err)
				require.NoError(b, readTogether(sh.Shard, found, hour, func(int, *store.Samples, bool) error { return nil }))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/pairSeries, "read-ns/series")
			b.ReportMetric(float64(mean), "apply-ns/sample")
			b.ReportMetric(float64(worst), "worst-ns/sample")
			b.ReportMetric(heap/pairSeries, "heap-B/series")
			b.ReportMetric(float64(sh.Usage().Bytes)/pairSeries, "disk-B/series")
		})
	}
}

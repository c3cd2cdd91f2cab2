package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/storetest"
)

// BenchmarkSiblings writes two checkpoint periods of counters, of which each target has so many with one name. It reports the
// second period: the time to apply a sample, and the mean of the live heap.
func BenchmarkSiblings(b *testing.B) {
	const shards, series, perEntry, scrapes, weighEvery = 32, 12_000, 600, 150, 10
	for _, siblings := range []int{1, 3, 16} {
		b.Run(fmt.Sprint(siblings), func(b *testing.B) {
			for b.Loop() {
				f := &fleet{Rand: rand.New(rand.NewPCG(2, 39)), store: storetest.NewStore(b), now: 1_700_000_000_000}
				for range shards {
					f.refs = append(f.refs, make([]batch.Ref, series))
					f.values = append(f.values, make([]float64, series))
				}
				before := liveHeap()
				for id := range shards {
					f.shards = append(f.shards, storetest.Open(b, f.store, cluster.ShardID(id)))
					copy(f.refs[id], f.shards[id].Write(func(w *batch.Builder) {
						for i := range series {
							w.Define(labels.FromStrings("__name__", "m_total", "job", "api", "instance", fmt.Sprint("10.0.0.", id, ":", i/siblings), "route", fmt.Sprint(i%siblings)))
						}
					}).Refs)
				}
				var applying time.Duration
				var heap float64
				for k := range 2 * scrapes {
					if k == scrapes {
						for _, sh := range f.shards {
							sh.Flush()
						}
						applying = 0
					}
					entries := f.scrapeSiblings(siblings, perEntry)
					began := cpuTime(b)
					f.apply(b, entries)
					applying += cpuTime(b) - began
					if k >= scrapes && k%weighEvery == weighEvery/2 {
						heap += liveHeap() - before
					}
				}
				b.ReportMetric(float64(applying)/(shards*series*scrapes), "ns/sample")
				b.ReportMetric(heap/(shards*series*scrapes/weighEvery), "B/series")
			}
		})
	}
}

// scrapeSiblings is tick for targets with so many counters each. One scrape in three is a little late.
func (f *fleet) scrapeSiblings(siblings, size int) (entries [][]byte) {
	var (
		w  batch.Builder
		at int64
	)
	f.now += step
	for from := 0; from < len(f.refs[0]); from += size {
		for id, refs := range f.refs {
			w.Reset()
			for i := from; i < from+size; i++ {
				if i%siblings == 0 || i == from {
					target := int64(i / siblings)
					at = f.now + target%step + max((target+f.now/step)*7919%60-40, 0)
				}
				f.values[id][i] += float64(f.IntN(100))
				w.Float(refs[i], at, f.values[id][i])
			}
			entries = append(entries, w.Append(nil))
		}
	}
	return entries
}

package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/storetest"
)

// BenchmarkScatteredApply writes as a cluster's ticks do: a sixteenth of a shard's series at a time, a few neighbours
// from each source, with nothing left in the cache from their last scrape.
func BenchmarkScatteredApply(b *testing.B) {
	const shards, sources, run, ticks = 128, 3000, 4, 16
	s, rng := storetest.NewStore(b), rand.New(rand.NewPCG(1, 1))
	open, refs, order := make([]*storetest.Shard, shards), make([][]batch.Ref, shards), rng.Perm(sources)
	for id := range open {
		open[id] = storetest.Open(b, s, cluster.ShardID(id))
		refs[id] = open[id].Write(func(w *batch.Builder) {
			for i := range sources * run {
				w.Define(labels.FromStrings("__name__", "m", "instance", fmt.Sprint(i/run), "le", fmt.Sprint(i%run)))
			}
		}).Refs
	}
	samples, entries := 0, make([][]byte, shards)
	for tick := 0; b.Loop(); tick++ {
		b.StopTimer()
		for id := range open {
			var w batch.Builder
			for _, source := range order[tick%ticks*sources/ticks : (tick%ticks+1)*sources/ticks] {
				t := int64(tick/ticks*4000 + source + rng.IntN(40))
				for _, ref := range refs[id][source*run:][:run] {
					w.Float(ref, t, float64(tick*100+rng.IntN(100)))
					samples++
				}
			}
			entries[id] = w.Append(entries[id][:0])
		}
		b.StartTimer()
		for id, entry := range entries {
			open[id].Entry(entry)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(samples), "ns/sample")
}

package store_test

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// BenchmarkReturn brings series back from a catalog of half a million, 70 in each entry, as after an outage of all senders.
func BenchmarkReturn(b *testing.B) {
	const series, perEntry, siblings = 500_000, 70, 10
	sh := storetest.New(b)
	write := func(from, to int, t int64) {
		sh.Write(func(entry *batch.Builder) {
			for i := from; i < to; i++ {
				pod := strconv.Itoa(i / siblings * 7919 % (series / siblings))
				entry.Float(entry.Define(labels.FromStrings("__name__", "m", "instance", pod, "le", strconv.Itoa(i%siblings), "pod", "pod-"+pod)), t, 1)
			}
		})
	}
	for i := 0; i < series; i += 10_000 {
		write(i, i+10_000, 1000)
	}
	sh.Flush()
	sh.RetireAll()
	sh.Flush()
	next := 0
	for b.Loop() {
		write(next, next+perEntry, 2000)
		next += perEntry
	}
	if next > series {
		b.Fatal("too many entries: use -benchtime 1000x")
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(next), "ns/series")
}

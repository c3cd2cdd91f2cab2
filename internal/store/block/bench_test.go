package block

import (
	"math"
	"testing"
)

// Each benchmark goes round this many series of 80 minutes, so that the branch predictor cannot learn them.
const benchSeries, benchSamples, benchJitter = 64, 1200, -32

func benchEach(b *testing.B, run func(b *testing.B, series []*Samples, records []file)) {
	for _, s := range shapes() {
		var series []*Samples
		var records []file
		size := 0
		for seed := range benchSeries {
			series = append(series, s.generate(uint64(seed), benchSamples, benchJitter))
			records = append(records, encode(series[seed]))
			size += len(records[seed].data)
		}
		b.Run(s.name, func(b *testing.B) {
			run(b, series, records)
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/benchSamples, "ns/sample")
			b.ReportMetric(float64(size)/benchSeries/benchSamples, "B/sample")
		})
	}
}

func BenchmarkPack(b *testing.B) {
	benchEach(b, func(b *testing.B, series []*Samples, _ []file) {
		var w Writer
		var buf []byte
		for i := 0; b.Loop(); i++ {
			w.Add(series[i%benchSeries])
			buf, _ = w.Finish(buf[:0], 0, 0)
		}
	})
}

func BenchmarkLoad(b *testing.B) {
	benchEach(b, func(b *testing.B, _ []*Samples, records []file) {
		var out Samples
		for i := 0; b.Loop(); i++ {
			out.Reset()
			if err := decode(records[i%benchSeries], math.MinInt64, math.MaxInt64, &out); err != nil {
				b.Fatal(err)
			}
		}
	})
}

package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// BenchmarkCatchUp is the worst case of ten minutes away: the peer has merged them with the ten before into one file, and
// a sender that is four minutes late widens the cut.
func BenchmarkCatchUp(b *testing.B) {
	const series, scrapes, late = 50_000, 150, 60
	for b.Loop() {
		b.StopTimer()
		source, target := storetest.New(b), storetest.New(b)
		rng, values, refs := rand.New(rand.NewPCG(1, 1)), make([]float64, series), []batch.Ref(nil)
		for scrape := range int64(2 * scrapes) {
			var entry batch.Builder
			for i := range series {
				if scrape == 0 {
					refs = append(refs, entry.Define(labels.FromStrings("__name__", "x", "instance", fmt.Sprint(i/50), "path", fmt.Sprint(i%50))))
				}
				t := scrape*4000 + int64(i/50)
				if i < series/100 {
					t -= late * 4000
				}
				values[i] += float64(rng.IntN(500))
				entry.Float(refs[i], t, values[i])
			}
			data := entry.Append(nil)
			res := source.Entry(data)
			if scrape == 0 {
				refs = res.Refs
			}
			if scrape%(scrapes/2) == scrapes/2-1 {
				source.Flush()
			}
			if scrape < scrapes {
				target.Entry(data)
			}
		}
		target.Flush()
		require.NoError(b, source.Compact())
		e, err := source.Export()
		require.NoError(b, err)
		b.StartTimer()

		im, err := target.Store.Import(0, false)
		require.NoError(b, err)
		received := 0
		require.NoError(b, im.Fetch(b.Context(), e.Listing, func(req []byte) ([]byte, error) {
			reply, err := e.Serve(req)
			received += len(reply)
			return reply, err
		}))
		sh, err := im.Commit()
		require.NoError(b, err)
		require.EqualValues(b, 2*series*scrapes, sh.Usage().Samples)
		b.ReportMetric(float64(received)/float64(source.Usage().Bytes/2), "received/missed")
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*series*scrapes), "ns/missed-sample")
}

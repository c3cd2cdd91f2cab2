package exemplars_test

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestTheLifeOfExemplars(t *testing.T) {
	lset := labels.FromStrings("__name__", "m")
	selectors := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}}
	series := exemplar.Series{Labels: lset}
	for _, at := range []int64{30, 10, 50, 20, 40} {
		series.Records = series.Records.Append(exemplar.Exemplar{T: at}, 0)
	}
	var b batch.Builder
	b.Exemplars(series)
	entry := b.Append(nil)

	for _, hasSamples := range []bool{false, true} {
		sh := storetest.New(t)
		expect := func(why string, want ...int64) {
			for range 2 {
				var got []int64
				for s := range sh.Exemplars(selectors, math.MinInt64, math.MaxInt64) {
					for e := range s.Records.All() {
						got = append(got, e.T)
					}
				}
				require.Equal(t, want, got, why)
				sh.Reopen()
			}
		}
		if hasSamples {
			sh.Append(lset, 30, 1)
		}
		sh.Entry(entry)
		expect("any order", 10, 20, 30, 40, 50)

		sh.Entry(entry)
		deletion := batch.Deletion{Selectors: selectors, MinT: 30, MaxT: 30}
		sh.Entry(batch.Stamp{}.Append(nil, deletion.Append(nil)))
		_, spared := sh.Spares(entry, 0)
		require.False(t, spared)
		require.True(t, sh.Entry(batch.Stamp{}.Append(nil, entry)).Fenced)
		expect("a retry, a deletion, and a frame from before it", 10, 20, 40, 50)

		before := sh.ExemplarBytes()
		sh.Sweep(20)
		require.Less(t, sh.ExemplarBytes(), before)
		expect("retention", 20, 40, 50)

		sh.Entry(batch.ExemplarRoom{Capacity: sh.ExemplarBytes() - 1}.Append(batch.Sweep(20)))
		expect("capacity", 40, 50)
	}
}

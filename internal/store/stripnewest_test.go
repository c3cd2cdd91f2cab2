package store_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// checkLastSamples compares what EachEnds settles with Load. It reports whether that was every series.
func checkLastSamples(t *testing.T, sh *storetest.Shard, w store.Window) (all bool) {
	found, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	var (
		list    store.StripList
		ends    store.Ends
		visited int
	)
	want := make([]store.Samples, len(found))
	for i := range found {
		require.NoError(t, sh.Load(found[i], w.After+1, w.Until, &want[i]))
	}
	sh.Strips(&list, found, 0, store.Range{MinT: w.After + 1, MaxT: w.Until})
	sh.EachEnds(&ends, list.Strips, nil, []store.Window{w}, make([]bool, len(list.Strips)), func(strip, _ int) {
		for l := range ends.Lanes.All {
			visited++
			samples := &want[list.Places[strip][l]]
			last := len(samples.T) - 1
			require.Equal(t, min(len(samples.T), 1), ends.Count)
			if last < 0 {
				continue
			}
			require.Nil(t, samples.Histogram(last))
			require.Equal(t, samples.T[last], ends.LastT)
			require.Equal(t, math.Float64bits(samples.V[last]), math.Float64bits(ends.Last[l]))
			require.True(t, w.KeepsStale || !value.IsStaleNaN(ends.Last[l]))
		}
	})
	return visited == len(found)
}

func bucketOfM(k int) labels.Labels {
	return labels.FromStrings("__name__", "m", "le", strconv.Itoa(k))
}

func TestTheNewestSampleNeedsNoFileAfterACheckpoint(t *testing.T) {
	sh := storetest.New(t)
	sh.Write(func(b *batch.Builder) {
		for k := range 5 {
			ref := b.Define(bucketOfM(k))
			b.Float(ref, 1000, 1)
			b.Float(ref, 2000+int64(k%3)*1000, float64(k))
		}
	})
	sh.Flush()
	require.True(t, checkLastSamples(t, sh, store.Window{After: 2500, Until: 5000, Tail: 1}))
	require.False(t, checkLastSamples(t, sh, store.Window{After: 0, Until: 3500, Tail: 1}))
}

func TestTheLastSampleOfAWindowIsThatWhichLoadGives(t *testing.T) {
	const siblings, interval = 6, 1000
	sh := storetest.New(t)
	r := rand.New(rand.NewPCG(7, 8))
	settled := 0
	for now := int64(100 * interval); now < 400*interval; now += interval {
		sh.Write(func(b *batch.Builder) {
			for k := range siblings {
				ref := b.Define(bucketOfM(k))
				switch r.IntN(40) {
				case 0, 1, 2, 3, 4, 5, 6, 7:
				case 8, 9:
					b.Float(ref, now, math.Float64frombits(value.StaleNaN))
				case 10:
					b.Float(ref, now-r.Int64N(5*interval), -1)
				case 11:
					b.Histogram(ref, now, nil, &histogram.FloatHistogram{})
				default:
					b.Float(ref, now, r.Float64())
				}
			}
		})
		if r.IntN(3) == 0 {
			sh.Flush()
		}
		if r.IntN(60) == 0 {
			sh.Reopen()
		}
		for range 5 {
			until := now + (r.Int64N(5)-1)*interval
			w := store.Window{After: until - (1+r.Int64N(4))*interval, Until: until, Tail: 1, KeepsStale: r.IntN(2) == 0}
			if checkLastSamples(t, sh, w) {
				settled++
			}
		}
	}
	require.Greater(t, settled, 300)
}

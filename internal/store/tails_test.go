package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// tailFleet is two targets with five counters each, scraped every 10 s.
type tailFleet struct {
	*storetest.Shard
	t      *testing.T
	now    int64
	values [10]float64
}

const tailScrape, tailWindow = 10_000, 300_000

func tailSeries(i int) labels.Labels {
	return labels.FromStrings("__name__", "m", "instance", fmt.Sprint(i/5), "route", fmt.Sprint(i%5))
}

func (f *tailFleet) scrape(n int) {
	for range n {
		f.now += tailScrape
		for i := range f.values {
			f.values[i] += float64(i)
			f.Append(tailSeries(i), f.now, f.values[i])
		}
	}
}

func (f *tailFleet) read(w store.Window) (settled int) { return f.readMetric("m", w) }

// readMetric compares the ends of a window with its samples, and returns how many series memory has settled.
func (f *tailFleet) readMetric(metric string, w store.Window) (settled int) {
	series, err := f.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}, 0, math.MaxInt64)
	require.NoError(f.t, err)
	var (
		list store.StripList
		ends store.Ends
	)
	f.Strips(&list, series, 0, store.Range{MinT: w.After + 1, MaxT: w.Until})
	got := map[int32][]any{}
	f.EachEnds(&ends, list.Strips, nil, []store.Window{w}, make([]bool, len(list.Strips)), func(strip, _ int) {
		for l := range ends.Lanes.All {
			all := []any{ends.Count, ends.LastT, math.Float64bits(ends.Last[l]), ends.FirstT, math.Float64bits(ends.First[l])}
			got[list.Places[strip][l]] = all[:1+2*min(ends.Count, 2)]
		}
	})
	for i, ends := range got {
		var s store.Samples
		require.NoError(f.t, f.Load(series[i], w.After+1, w.Until, &s))
		want := []any{len(s.T)}
		for _, k := range []int{len(s.T) - 1, 0}[:min(len(s.T), 2)] {
			want = append(want, s.T[k], math.Float64bits(s.V[k]))
		}
		require.Equal(f.t, want, ends, "%v in %+v", series[i].Labels(), w)
		require.False(f.t, slices.ContainsFunc(s.V, value.IsStaleNaN))
		require.True(f.t, !w.Rises || slices.IsSorted(s.V), "%v falls in %+v", series[i].Labels(), w)
	}
	return len(got)
}

func (f *tailFleet) readLatest() int {
	return f.read(store.Window{After: f.now - tailWindow, Until: f.now, Rises: true})
}

func TestOnlyAMetricThatIsReadOftenStaysInMemoryAfterACheckpoint(t *testing.T) {
	f := &tailFleet{Shard: storetest.New(t), t: t, now: 1e9}
	for _, period := range []struct{ reads, settled int }{{0, 0}, {40, 10}, {5, 0}, {40, 10}} {
		f.scrape(60)
		for range period.reads {
			f.readLatest()
		}
		f.Flush()
		require.Equal(t, period.settled, f.readLatest())
		f.scrape(3)
		require.Equal(t, period.settled, f.readLatest())
	}
}

func TestWindowsAcrossACheckpointHaveTheirSamplesEnds(t *testing.T) {
	settledAcross := 0
	for seed := range 10 * *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 39))
			f := &tailFleet{Shard: storetest.New(t), t: t, now: 1e9}
			var flushedAt int64
			for range 200 {
				f.scrapeOddly(r)
				switch r.IntN(100) {
				case 0:
					from := f.now - r.Int64N(tailWindow)
					f.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: from, MaxT: from + 2*tailScrape}).Append(nil))
				case 1:
					f.RetireAll()
				case 2, 3, 4, 5:
					f.Flush()
					flushedAt = f.now
				}
				for range 3 {
					until := f.now + tailScrape - r.Int64N(6*tailScrape)
					w := store.Window{After: until - r.Int64N(tailWindow), Until: until, Rises: r.IntN(2) == 0}
					if settled := f.read(w); w.After < flushedAt {
						settledAcross += settled
					}
				}
			}
		})
	}
	require.Greater(t, settledAcross, 1000)
}

// scrapeOddly is one scrape, in which a series may be missing, late, stale or reset.
func (f *tailFleet) scrapeOddly(r *rand.Rand) {
	f.now += tailScrape
	for i := range f.values {
		f.values[i] += float64(r.IntN(50))
		at, v := f.now, f.values[i]
		switch r.IntN(300) {
		case 0, 1:
			continue
		case 2:
			at -= 1 + r.Int64N(tailWindow)
		case 3:
			at += 7
		case 4:
			v = math.Float64frombits(value.StaleNaN)
		case 5, 6:
			f.values[i] = 0
		}
		f.Append(tailSeries(i), at, v)
	}
}

func TestWindowsAcrossACheckpointShowAPairsChosenSamples(t *testing.T) {
	settledAcross := 0
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 40))
			f := &tailFleet{Shard: storetest.New(t), t: t}
			requests := storetest.RandomReplicas(r, storetest.Scrapes{
				Replicas: [][]string{{"a", "b"}, {"", "b"}}[seed%2], Targets: 3, Start: 1e9, Interval: tailScrape, Count: 150, FaultOneIn: 40,
			})
			var flushedAt int64
			for _, request := range requests {
				f.Send(request)
				if r.IntN(40) == 0 {
					f.Flush()
					flushedAt = request.Arrives
				}
				for _, metric := range []string{"wait_bucket", "size", "up"} {
					until := request.Arrives + tailScrape - r.Int64N(6*tailScrape)
					w := store.Window{After: until - r.Int64N(tailWindow), Until: until, Rises: r.IntN(2) == 0}
					if settled := f.readMetric(metric, w); w.After < flushedAt-2*tailScrape {
						settledAcross += settled
					}
				}
			}
		})
	}
	require.Greater(t, settledAcross, 3000, "a replica's backlog settles about 1,200 with no tails")
}

package store_test

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// A pairFleet is targets that some replicas scrape every 15 s. Like Prometheus, each ends a series with a stale marker.
type pairFleet struct {
	*storetest.Shard
	replicas         []string
	targets, each    int // each is a target's series
	kin              int // so many of those have one name
	scrapes, samples int
	applying         time.Duration

	// version is a label of a series. fails says whether a replica's scrape of a target does.
	version func(scrape, target, i int) int
	fails   func(replica string, scrape, target int) bool

	live map[string][]scrapedSeries // by replica, and then by target and series
}

type scrapedSeries struct {
	ref     batch.Ref
	version int
	isLive  bool
}

const fleetStart = int64(1e12)

func newPairFleet(tb testing.TB, targets, each, kin int) *pairFleet {
	f := &pairFleet{Shard: storetest.New(tb), replicas: []string{"a", "b"}, targets: targets, each: each, kin: kin, live: map[string][]scrapedSeries{}}
	f.version = func(int, int, int) int { return 0 }
	f.fails = func(string, int, int) bool { return false }
	for _, replica := range []string{"", "a", "b"} {
		f.live[replica] = make([]scrapedSeries, targets*each)
	}
	return f
}

func (f *pairFleet) series() float64 { return float64(f.targets * f.each) }

func (f *pairFleet) labels(target, i, version int) labels.Labels {
	return labels.FromStrings("__name__", fmt.Sprint("m", i/f.kin), "job", "j", "instance", fmt.Sprint(target), "item", fmt.Sprint(i%f.kin, "-", version))
}

func (f *pairFleet) timeOf(replica string, scrape, target int) int64 {
	return fleetStart + int64(scrape)*15_000 + int64(target*37%7000) + map[string]int64{"b": 7000}[replica]
}

func (f *pairFleet) run(scrapes int) {
	for range scrapes {
		for _, replica := range f.replicas {
			for first := 0; first < f.targets*f.each; first += 1000 {
				f.send(replica, first, min(first+1000, f.targets*f.each))
			}
		}
		f.scrapes++
	}
}

func (f *pairFleet) send(replica string, from, to int) {
	var b batch.Builder
	var defined []*scrapedSeries
	for k := from; k < to; k++ {
		s, target, i := &f.live[replica][k], k/f.each, k%f.each
		t, version, fails := f.timeOf(replica, f.scrapes, target), f.version(f.scrapes, target, i), f.fails(replica, f.scrapes, target)
		if s.isLive && (fails || version != s.version) {
			b.Float(s.ref, t, staleMarker)
		}
		s.isLive = !fails
		if fails {
			continue
		}
		if s.ref == 0 || version != s.version {
			s.ref = b.Define(storetest.Sample{Labels: f.labels(target, i, version), Replica: replica}.Stream())
			s.version = version
			defined = append(defined, s)
		}
		b.Float(s.ref, t, 1)
	}
	entry, began := b.Append(nil), time.Now()
	res := f.Entry(entry)
	f.applying += time.Since(began)
	f.samples += to - from
	for i, s := range defined {
		s.ref = res.Refs[i]
	}
}

// weigh returns the heap beyond some bytes and what the shard counts, for each series, with no sample in memory.
func (f *pairFleet) weigh(before float64) (heap, counted float64) {
	f.Flush()
	f.Review(time.Now())
	return (liveHeap() - before) / f.series(), float64(f.SeriesMemory().Bytes) / f.series()
}

// retireOne is what a rollout has always just done.
func (f *pairFleet) retireOne() {
	t := f.timeOf("a", f.scrapes-1, 0)
	ref := f.Append(labels.FromStrings("__name__", "gone", "instance", "gone"), t, 1).Refs[0]
	f.Entry((&batch.Upkeep{Floor: math.MinInt64, Ended: []batch.Ending{{Ref: ref, Newest: t}}}).Append(nil))
}

// requireOneSampleAScrape checks that some of the series have no hole and no marker.
func (f *pairFleet) requireOneSampleAScrape(t *testing.T) {
	found, err := f.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "item", "1-0")}, fleetStart, math.MaxInt64)
	require.NoError(t, err)
	require.NotEmpty(t, found)
	var got store.Samples
	for _, s := range found {
		require.NoError(t, f.Load(s, fleetStart, math.MaxInt64, &got))
		require.InDelta(t, f.scrapes, len(got.T), 1, s.Labels())
		for _, v := range got.V {
			require.Equal(t, 1.0, v, s.Labels())
		}
	}
}

// A pairTrouble is what happens to a fleet from scrape 14 on.
type pairTrouble struct {
	name               string
	targets, each, kin int
	plan               func(f *pairFleet) // before the first scrape
	begin              func(f *pairFleet)
	growth             float64 // that the heap may have for each series, in bytes
}

func pairTroubles(series int) []pairTrouble {
	blip := func(f *pairFleet) {
		f.fails = func(replica string, scrape, _ int) bool { return replica == "a" && scrape == 14 }
	}
	// The first series of each name is replaced at every scrape.
	churn := func(f *pairFleet) {
		blip(f)
		f.version = func(scrape, _, i int) int { return scrape * max(1-i%f.kin, 0) }
	}
	relabel := func(f *pairFleet) { f.version = func(scrape, _, i int) int { return min(scrape/14, 1) * (1 - i%2) } }
	return []pairTrouble{
		{"nothing", series / 40, 40, 4, func(*pairFleet) {}, nil, 20},
		{"a fails one scrape after a retirement", series / 40, 40, 4, blip, (*pairFleet).retireOne, 60},
		{"a fails one scrape of a large kin that keeps changing", 1, series, series / 2, churn, nil, 60},
		{"a fails one scrape of a large kin that then changes", 1, series, series / 2, func(f *pairFleet) {
			blip(f)
			f.version = func(scrape, _, i int) int { return min(scrape/16, 1) * max(1-i%f.kin, 0) }
		}, nil, 60},
		{"half of a large kin is replaced", 1, series, series / 2, relabel, nil, 500},
		{"half of each small kin is replaced", series / 40, 40, 4, relabel, nil, 550},
		{"one sender becomes a pair", series / 40, 40, 4, func(f *pairFleet) { f.replicas = []string{""} }, func(f *pairFleet) {
			f.retireOne()
			f.replicas = []string{"a", "b"}
		}, 700},
	}
}

// play returns the largest heap, and what was counted at that time.
func (tr pairTrouble) play(tb testing.TB, scrapes int) (f *pairFleet, atRest, heap, counted float64) {
	f = newPairFleet(tb, tr.targets, tr.each, tr.kin)
	before := liveHeap()
	tr.plan(f)
	f.run(14)
	atRest, _ = f.weigh(before)
	f.applying, f.samples = 0, 0
	if tr.begin != nil {
		tr.begin(f)
	}
	for range scrapes / 3 {
		f.run(3)
		if h, c := f.weigh(before); h > heap {
			heap, counted = h, c
		}
	}
	return f, atRest, heap, counted
}

func TestAPairStaysSmallAndCountedThroughTrouble(t *testing.T) {
	troubles := pairTroubles(6000)
	for _, tr := range troubles[:suite.Size(3, len(troubles))] {
		t.Run(tr.name, func(t *testing.T) {
			if !suite.Alone(t) {
				return
			}
			f, atRest, heap, counted := tr.play(t, 6)
			t.Logf("%.0f bytes a series at rest, and then %.0f, of which %.0f are counted", atRest, heap, counted)
			require.Less(t, heap-atRest, tr.growth)
			require.Less(t, heap, 1.05*counted)
			require.False(t, f.LeavesChoiceToReads())
			f.requireOneSampleAScrape(t)
			runtime.KeepAlive(f)
		})
	}
}

// BenchmarkPairTroubles times the five minutes after each.
func BenchmarkPairTroubles(b *testing.B) {
	for _, tr := range pairTroubles(40_000) {
		b.Run(tr.name, func(b *testing.B) {
			for b.Loop() {
				f, atRest, heap, counted := tr.play(b, 21)
				b.ReportMetric(float64(f.applying)/float64(f.samples), "apply-ns/sample")
				b.ReportMetric(atRest, "rest-B/series")
				b.ReportMetric(heap, "peak-B/series")
				b.ReportMetric(counted, "counted-B/series")
			}
		})
	}
}

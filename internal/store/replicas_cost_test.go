package store_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

func bucketSample(le int, replica string, t int64) storetest.Sample {
	lset := labels.FromStrings("__name__", "m_bucket", "instance", "0", "le", strconv.Itoa(le))
	return storetest.Sample{Labels: lset, Replica: replica, T: t, V: float64(t)}
}

func newPairModel(t *testing.T, seed uint64) *pairModel {
	return &pairModel{Shard: storetest.Open(t, storetest.NewStore(t), 7), peer: storetest.NewStore(t), t: t, rng: rand.New(rand.NewPCG(seed, 2))}
}

// backlogOf returns the samples of a pair in the order of arrival. The preferred replica is cut off for some scrapes, and then
// sends four for each new one.
func backlogOf(sc storetest.Scrapes, buckets, away int) (list []storetest.Sample) {
	const cutOffAt = 25
	scrape := func(replica string, t int64) {
		for le := range buckets {
			list = append(list, bucketSample(le, replica, sc.Start+t))
		}
	}
	sent := 0
	for i := range sc.Count {
		if i < cutOffAt || i >= cutOffAt+away {
			for until := min(sent+4, i+1); sent < until; sent++ {
				scrape("a", int64(sent)*sc.Interval)
			}
		}
		scrape("b", int64(i)*sc.Interval+sc.Interval*2/5)
	}
	return list
}

func TestABacklogCostsLittleForEachSampleHoweverLongItIs(t *testing.T) {
	suite.Large(t)
	for _, buckets := range []int{1, 12} {
		for _, away := range []int{300, 3000} {
			m := newPairModel(t, 0)
			sc := storetest.Scrapes{Interval: 4000, Start: 1e9, Count: 2 * away}
			m.sent = backlogOf(sc, buckets, away)
			for _, s := range m.sent {
				m.Send(storetest.Request{Samples: []storetest.Sample{s}})
			}
			require.Less(t, m.ChoosingWork()/len(m.sent), 50+10*buckets, "%d buckets, %d scrapes", buckets, away)
			require.False(t, m.LeavesChoiceToReads(), "the choice is made once the backlog has drained")
			m.choose()
			m.checkReads(sc)
			m.checkStreams()
		}
	}
}

func TestReadsAreRightAtEveryPointOfABacklog(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := newPairModel(t, seed)
		sc := storetest.Scrapes{Interval: []int64{4000, 30_000, 120_000}[m.rng.IntN(3)], Start: 1e9, Count: 90}
		for _, s := range backlogOf(sc, 1+m.rng.IntN(3), 40) {
			if m.rng.IntN(100) == 0 {
				s.V = staleMarker
			}
			if m.rng.IntN(100) > 0 {
				m.sendAndCheckNews(storetest.Request{Samples: []storetest.Sample{s}})
				m.disturb(sc)
				m.checkReads(sc)
			}
		}
	})
}

// Only one of the copies restarts, and so forgets its debt.
func TestCopiesAgreeOnWhenASeriesEndsWhateverTheyPostpone(t *testing.T) {
	var ends [2][]batch.Ending
	for i := range ends {
		sh := storetest.New(t)
		offer(sh, "m", scrapes('b', 8, 920, 2)...)
		offer(sh, "m", scraped{'b', 923_000, staleMarker}, scraped{'a', 0, 0})
		for _, s := range scrapes('a', 900, 915, 15) {
			if i == 1 {
				sh.Reopen()
			}
			offer(sh, "m", s)
		}
		_, ends[i] = sh.Ended(time.Now().Add(time.Hour), nil)
		require.Len(t, ends[i], 3, "the series and its streams")
	}
	require.Equal(t, ends[0], ends[1])
	require.Greater(t, ends[0][0].Newest, int64(923_000))
}

func TestAHugeFamilyCostsInProportionToItsSamples(t *testing.T) {
	for name, sample := range map[string]func(i int) storetest.Sample{
		"buckets":                   func(i int) storetest.Sample { return bucketSample(i, "a", 1e9) },
		"buckets at their own time": func(i int) storetest.Sample { return bucketSample(i/2, "ab"[i%2:][:1], 1e9+int64(i/2)) },
		"a replica for each bucket": func(i int) storetest.Sample { return bucketSample(i, strconv.Itoa(i), 1e9) },
		"few buckets of each":       func(i int) storetest.Sample { return bucketSample(i%200, strconv.Itoa(i), 1e9) },
		"replicas":                  func(i int) storetest.Sample { return bucketSample(0, strconv.Itoa(i), 1e9) },
	} {
		for _, n := range []int{600, 6000} {
			t.Run(name+"/"+strconv.Itoa(n), func(t *testing.T) {
				sh := storetest.New(t)
				var r storetest.Request
				series := map[string]bool{}
				for i := range n {
					r.Samples = append(r.Samples, sample(i))
					series[sample(i).Labels.String()] = true
				}
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				sh.Send(r)
				found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
				require.NoError(t, err)
				require.Len(t, found, len(series))
				var got store.Samples
				for _, s := range found {
					require.NoError(t, sh.Load(s, math.MinInt64, math.MaxInt64, &got))
					require.Len(t, got.T, 1)
				}
				runtime.ReadMemStats(&after)
				require.Less(t, int(after.TotalAlloc-before.TotalAlloc)/n, 32<<10)
				require.Less(t, sh.ChoosingWork()/n, 200)

				work := sh.ChoosingWork()
				next := sample(0)
				next.T += 15_000
				sh.Send(storetest.Request{Samples: []storetest.Sample{next}})
				require.Less(t, sh.ChoosingWork()-work, 120_000, "about 100 for each stream of a pair's 512 buckets")
			})
		}
	}
}

// Eight replicas keep no beat, so each sample is judged against many others. In the second case, every other sample is an event.
func TestAnEntryLeavesACostlyChoiceToReads(t *testing.T) {
	for pairs, second := range map[int64]float64{400: 1, 40: staleMarker} {
		m := newPairModel(t, 0)
		var r storetest.Request
		lset := labels.FromStrings("__name__", "m", "instance", "0")
		for replica := range int64(8) {
			for i := range pairs {
				first := storetest.Sample{Labels: lset, Replica: strconv.FormatInt(replica, 10), T: 1e9 + replica + 48*i, V: 1}
				r.Samples = append(r.Samples, first, storetest.Sample{Labels: lset, Replica: first.Replica, T: first.T + 8, V: second})
			}
		}
		m.Send(r)
		require.True(t, m.LeavesChoiceToReads())
		m.sent = r.Samples
		m.choose()
		var got store.Samples
		require.NoError(t, m.Load(m.selectAll()[0], math.MinInt64, math.MaxInt64, &got))
		require.Equal(t, m.shown[lset.String()], pointsOf(&got))
	}
}

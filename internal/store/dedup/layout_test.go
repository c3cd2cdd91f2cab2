package dedup

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// layoutsOf returns the buckets of a histogram before and after a change. The last, f, stands for +Inf.
func layoutsOf(seed uint64) map[rune]string {
	after := []string{"abcf", "af", "acf", "cdef", "abf"}[seed%5]
	return map[rune]string{'1': "abf", '2': after}
}

// bucketsBy returns the streams of each bucket, with the scrapes up to a time.
func (w changing) bucketsBy(now int64, layouts map[rune]string) [][]Stream {
	family := make([][]Stream, len("abcdef"))
	for i := range family {
		family[i] = make([]Stream, len(w.seen))
		for rank, seen := range w.seen {
			had := false
			for k, version := range seen {
				t := w.offsets[rank] + int64(k)*w.every
				had = had && version != 'R'
				if version == 'R' || version == ' ' || t > now {
					continue
				}
				has := strings.ContainsRune(layouts[version], rune('a'+i))
				if has {
					family[i][rank].add(t, float64(t))
				} else if had {
					family[i][rank].add(w.markerTime(rank, t), staleMarker)
				}
				had = has
			}
		}
	}
	return family
}

// checkOneLayout requires that a query finds all buckets of one scrape and no others, from the second scrape until now.
func (w changing) checkOneLayout(now int64, layouts map[rune]string) error {
	family := w.bucketsBy(now, layouts)
	markers := markersOfKin(family, false)
	const ended = -1
	shown := map[int64]map[rune]int{} // the rank, by time and bucket
	for i, runs := range shownLayout(family, markers) {
		for _, run := range runs {
			for k := run.From; k < run.To; k++ {
				t, rank := family[i][run.Stream].T[k]+run.Delay, run.Stream
				if run.Delay != 0 || math.IsNaN(family[i][run.Stream].V[k]) {
					rank = ended
				}
				if shown[t] == nil {
					shown[t] = map[rune]int{}
				}
				shown[t][rune('a'+i)] = rank
			}
		}
	}
	live := map[rune]scrape{}
	for _, t := range slices.Sorted(maps.Keys(shown)) {
		for bucket, rank := range shown[t] {
			live[bucket] = scrape{rank, t}
		}
		maps.DeleteFunc(live, func(_ rune, sc scrape) bool { return sc.rank == ended })
		last, want := live['f'], map[rune]scrape{}
		for _, bucket := range layouts[rune(w.seen[last.rank][last.t/w.every])] {
			want[bucket] = last
		}
		if !maps.Equal(live, want) && w.every <= t && t <= now {
			return fmt.Errorf("buckets at scrape %.2f are %v: to %s, every %d, offsets %v, skews %v, %q", float64(t)/float64(w.every), live, layouts['2'], w.every, w.offsets, w.skews, w.seen)
		}
	}
	return nil
}

func shownLayout(family [][]Stream, markers [][]Marker) [][]Run {
	all := new(Chooser).Choose(family, false)
	for i := range all {
		all[i] = MoveMarkers(all[i], family[i], markers[i])
	}
	total := len(all) - 1
	for i := range total {
		all[i] = FollowTotal(all[i], family[i], all[total], family[total], math.MinInt64)
	}
	return all
}

func TestAHistogramShowsOneLayoutAtATimeWhateverFaultsOneReplicaHas(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		assert.NoError(t, newChanging(seed, 1, 1).checkOneLayout(never, layoutsOf(seed)), "seed %d", seed)
	}
}

func TestHealthyReplicasShowOneLayoutAtEveryMoment(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		w := newChanging(seed, 1, 0)
		changed := int64(strings.IndexByte(w.seen[0], '2')) * w.every
		assert.NoError(t, w.checkOneLayout(changed+int64(seed)*7919%(2*w.every), layoutsOf(seed)), "seed %d", seed)
	}
}

// The times are those of a real pair at 3 s that was paused now and then. a has a hole after its fifth scrape with the bucket.
func TestANewBucketFollowsTheTotalUntilItsIntervalIsSettled(t *testing.T) {
	bucket, total := make([]Stream, 2), make([]Stream, 2)
	for rank, times := range [][]int64{{
		50858, 53858, 56858, 60605, 62858, 65858, 69091, 71858, 75519, 77950, 80858, 84431, 86858, 89858, 93521, 95858,
		98858, 101858, 105037, 107858, 110858, 116294, 116858, 119864, 124004, 126678, 129386,
	}, {
		52500, 55937, 58503, 61500, 64815, 67500, 70500, 73500, 76500, 80113, 82500, 85500, 88796, 91500, 94500,
		98399, 100632, 103500, 106500, 109756, 112500, 116305, 118910, 121500, 124500, 127502,
	}} {
		for i, at := range times {
			total[rank].add(at, 1)
			if i == 0 || at > 98_000 {
				bucket[rank].add(at, 1)
			} else if i == 1 {
				bucket[rank].add(at, staleMarker)
			}
		}
	}
	family := [][]Stream{bucket, total}
	var shown [2][]int64
	for i, runs := range shownLayout(family, markersOfKin(family, false)) {
		for _, one := range splitRuns(runs) {
			if at := one.timeIn(family[i]); at > 98_000 {
				shown[i] = append(shown[i], at)
			}
		}
	}
	assert.Equal(t, shown[1], shown[0])
}

package dedup

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/internal/knownbug"
)

// markersOfKin returns the markers of each series, taking all of them for kin.
func markersOfKin(kin [][]Stream, zeroFails bool) [][]Marker {
	events := make([][]Event, len(kin))
	for i, streams := range kin {
		for rank := range streams {
			streams[rank].Replica = uint32(rank + 1)
		}
		events[i] = new(Chooser).Events(streams, zeroFails, math.MinInt64, math.MaxInt64, nil, nil)
	}
	handovers := FindHandovers(slices.Concat(events...))
	markers := make([][]Marker, len(kin))
	for i := range kin {
		for _, e := range events[i] {
			markers[i] = handovers.AppendMarkers(markers[i], e)
		}
		markers[i] = SortMarkers(markers[i])
	}
	return markers
}

// changing is a target that has exactly one version of a series at a time, and what its replicas have seen in each scrape.
// "!" is a scrape that fails, " " one that is missed, and "R" one that is missed for a restart.
type changing struct {
	every   int64
	offsets []int64
	seen    []string
	skews   []int64 // by replica: how long after its scrape a stale marker is stamped. It may be nil.
}

func (w changing) markerTime(rank int, scraped int64) int64 {
	if w.skews == nil {
		return scraped
	}
	return scraped + w.skews[rank]
}

// skewed stamps the stale markers as vmagent does: up to a tenth of an interval off their scrapes, and mostly far less.
func (w changing) skewed(seed uint64) changing {
	r := rand.New(rand.NewPCG(seed, 12))
	most := []int64{3, 50, w.every / 10}[r.IntN(3)]
	for range w.seen {
		w.skews = append(w.skews, r.Int64N(2*most+1)-most)
	}
	return w
}

// newChanging returns one with up to four changes. So many replicas have faults around them, but never all.
func newChanging(seed uint64, count, faulty int) changing {
	const scrapes, calm = 50, 3
	r := rand.New(rand.NewPCG(seed, 11))
	w := changing{every: []int64{5000, 15_000, 30_000, 60_000, 120_000}[r.IntN(5)]}
	var changes []int64
	for t := 12 * w.every; len(changes) < count; changes = append(changes, t) {
		t += r.Int64N(w.every << r.IntN(4))
	}
	versions := []string{"12345", "12121", "12312"}[r.IntN(3)]
	replicas := 2 + r.IntN(4)/3
	healthy := r.IntN(replicas)
	for replica := range replicas {
		offset := r.Int64N(w.every)
		seen := make([]byte, scrapes)
		for i := range seen {
			changed, _ := slices.BinarySearch(changes, offset+int64(i)*w.every)
			seen[i] = versions[changed]
		}
		isFaulty := replica != healthy && (replicas+replica-healthy)%replicas <= faulty
		for faults := r.IntN(4); faults > 0 && isFaulty; faults-- {
			from := int(changes[r.IntN(len(changes))]/w.every) + r.IntN(4) - 1
			to := from + (r.IntN(3)-1)*r.IntN(1<<r.IntN(6))
			fault := "! R"[r.IntN(3)]
			for i := max(min(from, to), calm); i <= min(max(from, to), scrapes-1); i++ {
				seen[i] = fault
			}
		}
		w.offsets = append(w.offsets, offset)
		w.seen = append(w.seen, string(seen))
	}
	return w
}

// sentBy returns the streams of each version, with the scrapes up to a time.
func (w changing) sentBy(now int64) [][]Stream {
	kin := make([][]Stream, 5)
	for i := range kin {
		kin[i] = make([]Stream, len(w.seen))
	}
	for rank, seen := range w.seen {
		had := '!'
		for i, version := range seen {
			t := w.offsets[rank] + int64(i)*w.every
			if version == 'R' {
				had = '!'
			}
			if version == 'R' || version == ' ' || t > now {
				continue
			}
			if had != version && had != '!' {
				kin[had-'1'][rank].add(w.markerTime(rank, t), staleMarker)
			}
			if version != '!' {
				kin[version-'1'][rank].add(t, 1)
			}
			had = version
		}
	}
	return kin
}

// checkOneVersion requires that exactly one series has a value as its latest sample, from the second scrape until now.
func (w changing) checkOneVersion(now int64) error {
	kin := w.sentBy(now)
	gained := map[int64]int{}
	for i, markers := range markersOfKin(kin, false) {
		live := 0
		for _, run := range MoveMarkers(new(Chooser).Choose(kin[i:i+1], false)[0], kin[i], markers) {
			for k := run.From; k < run.To; k++ {
				s := kin[i][run.Stream]
				gained[s.T[k]+run.Delay] -= live
				live = 1
				if run.Delay != 0 || math.IsNaN(s.V[k]) {
					live = 0
				}
				gained[s.T[k]+run.Delay] += live
			}
		}
	}
	count := 0
	for _, t := range slices.Sorted(maps.Keys(gained)) {
		count += gained[t]
		if count != 1 && w.every <= t && t <= now {
			return fmt.Errorf("%d series at scrape %.2f: every %d, offsets %v, skews %v, %q", count, float64(t)/float64(w.every), w.every, w.offsets, w.skews, w.seen)
		}
	}
	return nil
}

func TestAChangeLeavesOneSeriesAtATimeWhateverFaultsOneReplicaHas(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		assert.NoError(t, newChanging(seed, 1, 1).checkOneVersion(never), "seed %d", seed)
	}
}

func TestAHealthyPairShowsOneSeriesAtEveryMomentOfQuickChanges(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		w := newChanging(seed, 4, 0)
		w.seen = w.seen[:2]
		for _, now := range []int64{12*w.every + int64(seed)*7919%(8*w.every), never} {
			assert.NoError(t, w.checkOneVersion(now), "seed %d at %d", seed, now)
		}
	}
}

// unwitnessedWorlds lists those of the first 4,000 in which a replica's fault hides one of several quick changes from it.
func unwitnessedWorlds() []uint64 {
	return []uint64{
		101, 125, 236, 260, 261, 357, 365, 435, 497, 584, 641, 700, 834, 1202, 1248, 1487, 1856, 1884, 1911, 2119, 3085, 3344, 3836, 3952,
	}
}

func TestKnownQuickChangesBesideAFaultCanShowTwoSeries(t *testing.T) {
	for _, seed := range unwitnessedWorlds() {
		knownbug.Open(t, "pair-handovers", newChanging(seed, 4, 2).checkOneVersion(never))
	}
}

func TestQuickChangesAmongFaultsLeaveOneSeriesAtATime(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		if !slices.Contains(unwitnessedWorlds(), seed) {
			assert.NoError(t, newChanging(seed, 4, 2).checkOneVersion(never), "seed %d", seed)
		}
	}
}

// b ends X at 617 s and begins Y at 797 s. a is paused from 583 s, and then does both in one scrape.
func TestAPausedReplicasHandoverLeavesAnEarlierEndAlone(t *testing.T) {
	for _, back := range []int64{823_000, 831_500, 870_000} {
		x, y := make([]Stream, 2), make([]Stream, 2)
		for at := int64(0); at < 600_000; at += 60_000 {
			x[0].add(at+43_000, 1)
			x[1].add(at+17_000, 1)
			y[0].add(at+back, 1)
			y[1].add(at+797_000, 1)
		}
		x[0].add(back, staleMarker)
		x[1].add(617_000, staleMarker)
		markers := markersOfKin([][]Stream{x, y}, false)[0]
		end := int64(math.MaxInt64)
		for _, one := range splitRuns(MoveMarkers(new(Chooser).Choose([][]Stream{x}, false)[0], x, markers)) {
			if one.Delay != 0 || math.IsNaN(x[one.Stream].V[one.From]) {
				end = min(end, one.timeIn(x))
			}
		}
		assert.LessOrEqual(t, end, int64(658_000), "a is back at %d", back)
	}
}

package dedup

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

var (
	worlds     = flag.Uint64("worlds", suite.Size[uint64](500, 4000), "how many seeds the model tries")
	firstWorld = flag.Uint64("first-world", 0, "the first of those seeds")
)

func seeds(yield func(uint64) bool) {
	for seed := *firstWorld; seed < *firstWorld+*worlds && yield(seed); seed++ {
	}
}

// search returns the index of the first sample at or after t.
func search(shown []sent, t int64) int {
	i, _ := slices.BinarySearchFunc(shown, t, func(s sent, t int64) int { return cmp.Compare(s.t, t) })
	return i
}

func between(shown []sent, from, to int64) []sent {
	return shown[search(shown, from):search(shown, to+1)]
}

func hasFailure(list []sent) bool {
	return slices.ContainsFunc(list, func(s sent) bool { return s.failed })
}

// byTime returns all that is sent of one series.
func (w *world) byTime(series int) []sent {
	list := slices.DeleteFunc(slices.Clone(w.sent), func(s sent) bool { return s.series != series })
	slices.SortStableFunc(list, func(a, b sent) int { return cmp.Compare(a.t, b.t) })
	return list
}

// near is how far a sample's stand-in may be from it.
func (w *world) near(t int64) int64 {
	longest := max(w.first, w.second)
	if t > w.change-2*longest && t-4*longest < w.change {
		return longest + 200
	}
	return w.interval(t) + 200
}

func withoutMarkers(shown []sent) []sent {
	return slices.DeleteFunc(slices.Clone(shown), func(s sent) bool { return math.IsNaN(s.v) })
}

// checkOnce requires that no scrape is shown from two replicas.
func (w *world) checkOnce(shown []sent) error {
	shown = withoutMarkers(shown)
	for i := 1; i < len(shown); i++ {
		a, b := shown[i-1], shown[i]
		if a.replica != b.replica && b.t-a.t < min(w.interval(a.t), w.interval(b.t))/2-5 {
			return fmt.Errorf("doubled: %v and %v are one scrape", a, b)
		}
		if i >= 8 && b.t-shown[i-8].t < 6*min(w.interval(shown[i-8].t), w.interval(b.t)) {
			return fmt.Errorf("doubled: nine samples from %d to %d", shown[i-8].t, b.t)
		}
	}
	return nil
}

// checkNoLoss requires that something is shown near each success.
func (w *world) checkNoLoss(shown []sent, series int) error {
	for _, s := range w.sent {
		near := w.near(s.t)
		nearDeletion := w.has&deleted != 0 && s.t-near <= w.delete
		if s.series != series || s.failed || s.t > w.end-2*w.second || nearDeletion {
			continue
		}
		if s.t+near >= w.reset && s.t-near-10_000 < w.reset { // a fall that its own replica has not shown may be left out
			near += 10_000
		}
		if len(between(shown, s.t-near, s.t+near)) == 0 {
			return fmt.Errorf("hidden: nothing is shown near %v", s)
		}
		// A whole scrape may be missing between two samples that are both within an interval.
		i := search(shown, s.t)
		regular := w.has&(unevenScrapes|counterResets|intervalChanges) == 0 && near == w.near(s.t)
		if !regular || i == 0 || i == len(shown) {
			continue
		}
		a, b, half := shown[i-1], shown[i], near/2
		if min(s.t-a.t, b.t-s.t) > half && b.t-a.t > 3*half && !a.failed {
			return fmt.Errorf("hidden: %v fits between %v and %v", s, a, b)
		}
	}
	return nil
}

// checkRises requires that a counter falls only across its reset.
func (w *world) checkRises(shown []sent) error {
	shown = withoutMarkers(shown)
	for i := 1; i < len(shown); i++ {
		a, b := shown[i-1], shown[i]
		isReset := a.read < w.reset && w.reset <= b.read
		if b.series > 0 && b.v < a.v && !isReset {
			return fmt.Errorf("false reset: from %v to %v", a, b)
		}
	}
	return nil
}

// checkFailures requires that no failure is shown between two successive successes of a replica, and that a series ends if
// the last word on it is a stale marker.
func (w *world) checkFailures(shown []sent, series int) error {
	last := map[int]sent{}
	var end sent
	for _, s := range w.byTime(series) {
		before, ok := last[s.replica]
		succeeded := ok && !before.failed && !s.failed && s.t-before.t < min(w.interval(before.t), w.interval(s.t))*3/2
		if succeeded && w.has&intervalChanges == 0 && hasFailure(between(shown, before.t, s.t)) {
			return fmt.Errorf("false failure: between %v and %v", before, s)
		}
		last[s.replica] = s
		end = s
	}
	if end.failed && series > 0 && !shown[len(shown)-1].failed {
		return fmt.Errorf("no end: the series ended with %v, but %v is shown last", end, shown[len(shown)-1])
	}
	return nil
}

// checkScrapes is checkOnce and checkNoLoss for each series.
func (w *world) checkScrapes() (err error) {
	for series := range targetSeries {
		shown := w.shown(never, series)[0]
		err = cmp.Or(err, w.checkOnce(shown), w.checkNoLoss(shown, series))
	}
	return err
}

func TestRealSenders(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		w := worldOf(seed)
		for series := range targetSeries {
			shown := w.shown(never, series)[0]
			assert.NoError(t, cmp.Or(w.checkRises(shown), w.checkFailures(shown, series)), "seed %d", seed)
		}
		if !slices.Contains(misjudgedWorlds(), seed) {
			assert.NoError(t, w.checkScrapes(), "seed %d, troubles %016b, every %d then %d ms", seed, w.has, w.first, w.second)
		}
	}
}

// A longer interval looks like missed scrapes until some have come, so those worlds are left to TestRealSenders.
func TestNoScrapeCountsTwiceWhileSamplesArrive(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		w := worldOf(seed)
		if w.has&intervalChanges != 0 {
			continue
		}
		r := rand.New(rand.NewPCG(seed, 10))
		for range 8 {
			now := 20*w.first + 30_000 + r.Int64N(14*w.first+50_000)
			assert.NoError(t, w.checkOnce(w.shown(now, r.IntN(2))[0]), "seed %d at %d", seed, now)
		}
	}
}

// Series 1 to 3 are the buckets of one histogram, and a replica that dies has sent some of them.
func TestAHistogramsBucketsAreFromOneScrape(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		w := worldOf(seed)
		buckets := w.shown(never, 1, 2, 3)
		for _, shown := range buckets {
			assert.NoError(t, w.checkRises(shown), "seed %d", seed)
		}
		if !slices.Contains(tornWorlds(), seed) {
			assert.NoError(t, w.checkWhole(buckets), "seed %d, troubles %016b", seed, w.has)
		}
	}
}

// A replica restarts between two requests, and within two scrapes one also loses the target, misses a scrape or changes its interval.
func TestATornScrapeBesideASecondTroubleIsNotShown(t *testing.T) {
	for _, seed := range []uint64{4843, 5878, 8084, 11443, 14646, 19447, 22819} {
		w := worldOf(seed)
		assert.NoError(t, w.checkWhole(w.shown(never, 1, 2, 3)), "seed %d", seed)
	}
}

// checkWhole requires that a scrape is shown in all buckets or in none, unless no other replica has whole ones on both sides of it.
func (w *world) checkWhole(buckets [][]sent) error {
	count := func(samples []sent) map[scrape]int {
		counts := map[scrape]int{}
		for _, s := range samples {
			if s.series > 0 && !s.failed {
				counts[scrape{s.replica, s.t}]++
			}
		}
		return counts
	}
	for part, n := range count(slices.Concat(buckets...)) {
		if n == len(buckets) {
			continue
		}
		wholeNearby := map[int]int{}
		for other, n := range count(w.sent) {
			if n == len(buckets) && other.rank != part.rank && max(other.t-part.t, part.t-other.t) < min(w.first, w.second)+5 {
				wholeNearby[other.rank]++
			}
		}
		for replica, n := range wholeNearby {
			if n >= 2 {
				return fmt.Errorf("part of scrape %v is shown, although replica %d has all buckets", part, replica)
			}
		}
	}
	return nil
}

func TestAHealthyStandbyNeverShowsOnceBothHaveBegun(t *testing.T) {
	t.Parallel()
	const inStepAtFiveMinutes = 762
	for n := range *worlds/20 + 1 {
		seed := n - 1
		if n == 0 {
			seed = inStepAtFiveMinutes
		}
		r := rand.New(rand.NewPCG(seed, 6))
		w := newWorld(r, trouble(r.Uint64())&(slowScrapes|counterResets|manyReplicas))
		preferred := slices.Index(w.names, slices.Min(w.names))
		for range 50 {
			now := w.first + w.slow + 5100 + r.Int64N(30*w.first)
			for _, s := range slices.Concat(w.shown(now, 1, 2, 3)...) {
				if s.replica != preferred {
					t.Fatalf("seed %d: %v is shown at %d", seed, s, now)
				}
			}
		}
	}
}

// A query at the present sees the newest sample that is not later. While one replica scrapes the target, that is never a failure.
func TestOneReplicasFailureNeverBlanksASeries(t *testing.T) {
	t.Parallel()
	for seed := range *worlds / 20 {
		r := rand.New(rand.NewPCG(seed, 8))
		w := newWorld(r, losesTarget|trouble(r.Uint64())&(slowScrapes|manyReplicas))
		for _, failure := range w.sent {
			if !failure.failed || w.first > LongestDelay { // At five minutes the lookback ends a series between any two scrapes.
				continue
			}
			now := failure.arrives + r.Int64N(w.first)*r.Int64N(2)
			for _, shown := range append(w.shown(now, 0), w.shown(now, 1, 2, 3)...) {
				require.False(t, shown[search(shown, now+1)-1].failed, "seed %d at %d", seed, now)
			}
		}
	}
}

func TestQueriesLackAtMostTwoIntervalsAndTenSeconds(t *testing.T) {
	t.Parallel()
	for seed := range *worlds / 20 {
		r := rand.New(rand.NewPCG(seed, 7))
		w := newWorld(r, []trouble{stops, restarts, oneCutOff, losesTarget}[seed%4])
		for range 50 {
			now := 20*w.first + 30_000 + r.Int64N(8*w.first+10_000)
			shown := w.shown(now, 0)[0]
			const reading = 100
			require.LessOrEqual(t, now-shown[len(shown)-1].t, 2*w.first+10_000+reading, "seed %d at %d", seed, now)
			require.False(t, hasFailure(shown), "seed %d at %d", seed, now)
		}
	}
}

// checkOutages requires that up has no hole, and shows a 0 wherever both replicas have one.
func (w *world) checkOutages(shown []sent) error {
	all := w.byTime(0)
	for i := 1; i < len(shown); i++ {
		a, b := shown[i-1], shown[i]
		if b.t-a.t > 2*w.first-10 {
			return fmt.Errorf("nothing is shown between %v and %v", a, b)
		}
	}
	var last [2]sent
	for _, s := range all {
		other := last[1-s.replica]
		bothFailed := s.failed && other.failed && s.t-other.t <= w.first/2
		if bothFailed && !hasFailure(between(shown, other.t-w.first-5, s.t+w.first+5)) {
			return fmt.Errorf("no 0 is shown near %v and %v", other, s)
		}
		last[s.replica] = s
	}
	return nil
}

func TestUpShowsEveryTrueOutageAndNoFalseOne(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		for _, has := range []trouble{0, restarts} {
			w := outages(seed, has)
			shown := w.shown(never, 0)[0]
			assert.NoError(t, cmp.Or(w.checkOnce(shown), w.checkFailures(shown, 0), w.checkOutages(shown)), "seed %d", seed)
		}
	}
}

// a's last 0 is refuted, and each of b's 1s beside it is within half an interval of another sample of a.
func TestAScrapeHalfAnIntervalFromARefutedFailureIsShown(t *testing.T) {
	w := outages(18100, 0)
	require.NoError(t, w.checkOutages(w.shown(never, 0)[0]))
}

// checkEnded requires that a series is in no answer once both replicas have been without it for an interval.
func (w *world) checkEnded(shown []sent) error {
	all := w.byTime(1)
	var has [2]bool
	for i, s := range all {
		has[s.replica] = !s.failed
		until := w.end
		if i+1 < len(all) {
			until = all[i+1].t
		}
		gone := !has[0] && !has[1] && until-s.t > w.first
		if k := search(shown, until); gone && k > 0 && !shown[k-1].failed {
			return fmt.Errorf("neither replica has the series from %d to %d", s.t, until)
		}
	}
	return nil
}

func TestASeriesThatComesAndGoesKeepsItsMarkersAndSamples(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		w := flickering(seed)
		shown := w.shown(never, 1)[0]
		assert.NoError(t, cmp.Or(w.checkOnce(shown), w.checkNoLoss(shown, 1), w.checkEnded(shown)), "seed %d", seed)
	}
}

package dedup

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/internal/knownbug"
)

// a sees the change at 181 s. b is killed before it does.
func TestAMarkerOffItsScrapesTimeIsInTheHandover(t *testing.T) {
	a := strings.Repeat("1", 12) + strings.Repeat("2", 18)
	for _, skew := range []int64{-1500, -3, -1, 0, 1, 3, 1500} {
		w := changing{every: 15_000, offsets: []int64{1000, 9000}, seen: []string{a, a[:12] + "RRRR" + a[16:]}, skews: []int64{skew, 0}}
		assert.NoError(t, w.checkOneVersion(never))
	}
}

func TestSkewedMarkersLeaveOneSeriesAtATimeWhateverFaultsOneReplicaHas(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		assert.NoError(t, newChanging(seed, 1, 1).skewed(seed).checkOneVersion(never), "seed %d", seed)
	}
}

func TestSkewedMarkersLeaveOneLayoutAtATimeWhateverFaultsOneReplicaHas(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		assert.NoError(t, newChanging(seed, 1, 1).skewed(seed).checkOneLayout(never, layoutsOf(seed)), "seed %d", seed)
	}
}

// a's scrape fails at 56,001 ms. b sees the change 4 ms later, and its marker is stamped before a's.
func TestKnownAScrapeBetweenAMarkerAndItsOwnCanHideAHandover(t *testing.T) {
	old, next := strings.Repeat("1", 11), strings.Repeat("2", 20)
	w := changing{every: 5000, offsets: []int64{1001, 1005}, seen: []string{old + "!1" + next, old + "12" + next}}
	assert.NoError(t, w.checkOneVersion(never))
	w.skews = []int64{8, -43}
	knownbug.Open(t, "pair-marker-off-its-scrape", w.checkOneVersion(never))
}

// a is paused at 100 s. Its next scrape is stamped with that time, though it reads what the target has at 111 s.
func TestAScrapeThatIsStampedBeforeAPauseLeavesOneSeries(t *testing.T) {
	old, next := strings.Repeat("1", 20), strings.Repeat("2", 10)
	w := changing{every: 5000, offsets: []int64{709, 528}, seen: []string{old + "2  " + next, old + "111" + next}}
	assert.NoError(t, w.checkOneVersion(never))
}

// paused has one change, during a pause of one replica. That one's next scrape is stamped before the pause, and reads what follows it.
func paused(seed uint64) changing {
	w, r := newChanging(seed, 1, 0), rand.New(rand.NewPCG(seed, 22))
	w.seen = w.seen[:2]
	rank := r.IntN(2)
	seen := w.seen[rank]
	change := strings.IndexByte(seen, '2')
	from, to := change-1-r.IntN(3), change+r.IntN(3)
	w.seen[rank] = seen[:from] + "2" + strings.Repeat(" ", to-from-1) + seen[to:]
	return w
}

func TestAChangeDuringAPauseLeavesOneSeriesAtATime(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		if w := paused(seed); w.offsets[0] != w.offsets[1] {
			assert.NoError(t, w.checkOneVersion(never), "seed %d", seed)
		}
	}
}

// Both versions have a value at one time, and no value is hidden.
func TestKnownAPauseOfReplicasInStepCanShowTwoSeries(t *testing.T) {
	old, next := strings.Repeat("1", 20), strings.Repeat("2", 10)
	w := changing{every: 5000, offsets: []int64{709, 709}, seen: []string{old + "2  " + next, old + "111" + next}}
	knownbug.Open(t, "pair-marker-off-its-scrape", w.checkOneVersion(never))
}

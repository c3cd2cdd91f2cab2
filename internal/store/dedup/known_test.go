package dedup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

// tornWorlds lists those of the first 4,000 in which a deletion leaves part of a replica's first scrape, and no other has the
// missing buckets just before it. That cannot be told from a histogram that gains buckets.
func tornWorlds() []uint64 { return []uint64{254, 637, 1918, 3102, 3189} }

func TestKnownATornFirstScrapePassesForFewerBuckets(t *testing.T) {
	for _, seed := range tornWorlds() {
		w := worldOf(seed)
		knownbug.Open(t, "pair-torn-histogram", w.checkWhole(w.shown(never, 1, 2, 3)))
	}
}

// misjudgedWorlds lists those of the first 4,000 in which a new interval cannot be told from missed scrapes. In the first two
// it falls just after a series' first scrape. In the others, all replicas miss every other scrape for a while.
func misjudgedWorlds() []uint64 { return []uint64{764, 2222, 678, 739, 806, 1010, 1054, 1903, 2158} }

func TestKnownANewIntervalAndMissedScrapesCanBeMistaken(t *testing.T) {
	for _, seed := range misjudgedWorlds() {
		knownbug.Limit(t, "pair-interval-misjudged", worldOf(seed).checkScrapes())
	}
}

// Without a clock, this cannot be told from a healthy pair whose first replica is about to send.
func TestKnownTheLastScrapeOfAPairThatHasStoppedCanStayHidden(t *testing.T) {
	a := Stream{T: []int64{0, 15_000, 30_000}, V: []float64{1, 2, 3}}
	b := Stream{T: []int64{1000, 16_000, 31_000, 46_000}, V: []float64{1, 2, 3, 4}}
	var err error
	if runs := new(Chooser).Choose([][]Stream{{a, b}}, false)[0]; len(runs) == 1 {
		err = errors.New("the scrape at 46 s is not shown")
	}
	knownbug.Limit(t, "pair-last-scrape-hidden", err)
}

// The interval is 15 s. With one of a minute, these would be one scrape.
func TestKnownTwoReplicasOnlySamplesPassForOneScrape(t *testing.T) {
	a, b := Stream{T: []int64{0}, V: []float64{1}}, Stream{T: []int64{40_000}, V: []float64{1}}
	var err error
	if runs := new(Chooser).Choose([][]Stream{{a, b}}, false)[0]; len(runs) == 1 {
		err = errors.New("the scrape at 40 s is not shown")
	}
	knownbug.Open(t, "pair-histories-alike", err)
}

// b has died, and then the target. With b alive and its scrape of 16 s on the way, the 0 would be false.
func TestKnownATrueZeroWaitsForAReplicaThatHasJustDied(t *testing.T) {
	a := Stream{T: []int64{-15_000, 0, 15_000}, V: []float64{1, 1, 0}}
	b := Stream{T: []int64{-14_000, 1000}, V: []float64{1, 1}}
	var err error
	if runs := new(Chooser).Choose([][]Stream{{a, b}}, true)[0]; runs[0].To < len(a.T) {
		err = errors.New("up reads 1 although the only replica's scrape has failed")
	}
	knownbug.Open(t, "pair-histories-alike", err)
}

// These worlds have four to eight replicas that scrape every five minutes, and all miss scrapes.
func TestKnownManySparseReplicasCanShowAFalseReset(t *testing.T) {
	for _, seed := range []uint64{31886, 34320, 37530, 52471} {
		knownbug.Open(t, "pair-many-replicas", withWrongClocks(seed).checkResetCountsOnce(seed))
	}
}

// Two replicas scrape a histogram every 200 ms. The leader's append to one bucket reveals earlier samples of another.
func TestKnownASettledHistogramCanChangeAtASubSecondInterval(t *testing.T) {
	isSettled, err := appendToSettled(t, 268206, false)
	require.True(t, isSettled)
	knownbug.Open(t, "pair-many-replicas", err)
}

package dedup

import (
	"cmp"
	"errors"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

// A replica restarts between two requests, and within two scrapes it also loses the target, misses a scrape or changes its interval.
func TestKnownATornScrapeBesideASecondTroubleIsShown(t *testing.T) {
	for _, seed := range []uint64{4843, 5878, 8084, 11443, 14646} {
		w := worldOf(seed)
		knownbug.Open(t, "pair-torn-histogram", w.checkWhole(w.shown(never, 1, 2, 3)))
	}
}

// In the first world the interval falls from 30 to 5 s. In the second, both replicas miss every other scrape for a while.
func TestKnownANewIntervalAndMissedScrapesCanBeMistaken(t *testing.T) {
	for _, seed := range []uint64{2201, 1054} {
		w := worldOf(seed)
		shown := w.shown(never, 1)[0]
		knownbug.Open(t, "pair-interval-misjudged", cmp.Or(w.checkOnce(shown), w.checkNoLoss(shown, 1)))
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
	knownbug.Open(t, "pair-last-scrape-hidden", err)
}

// a's last 0 is refuted, and each of b's 1s beside it is within half an interval of another sample of a.
func TestKnownAScrapeHalfAnIntervalFromARefutedFailureStaysHidden(t *testing.T) {
	w := outages(18100, 0)
	knownbug.Open(t, "pair-half-interval-hidden", w.checkOutages(w.shown(never, 0)[0]))
}

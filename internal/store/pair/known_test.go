package pair_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/pair"
)

// inTheEnd checks what a world stores with no excuse about its interval.
func inTheEnd(t *testing.T, seed uint64) error {
	var errs []error
	w := worldOf(seed)
	for series := range targetSeries {
		sh, err := w.play(pair.New, series, nil)
		require.NoError(t, err)
		errs = append(errs, w.checkInTheEnd(sh, series))
	}
	return errors.Join(errs...)
}

// In the first two worlds both replicas miss scrapes. In the next two a backlog has the first scrapes at a new interval, in order and
// shuffled. In the last it follows a deletion.
func TestKnownTheIntervalIsMisjudged(t *testing.T) {
	for _, seed := range []uint64{1174, 2452, 1131, 1721, 252} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { knownbug.Open(t, "pair-interval-misjudged", inTheEnd(t, seed)) })
	}
}

// Both replicas miss scrapes in the first world, and in the second their backlogs are shuffled.
func TestKnownAScrapeIsMissingWhileTheIntervalIsMisjudged(t *testing.T) {
	for _, seed := range []uint64{7593, 3052} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := worldOf(seed)
			w.watchful = true
			err := w.check(pair.New, seed)
			if err != nil {
				require.ErrorContains(t, err, "replaced:")
			}
			knownbug.Open(t, "pair-tentative-is-not-final", err)
		})
	}
}

// The writer changes after a new interval, after both have missed scrapes, and by seniority.
func TestKnownATargetsSeriesSeldomDifferAtAChangeOfWriter(t *testing.T) {
	for _, seed := range []uint64{3752, 12116, 10388} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := worldOf(seed)
			w.manyAgree = true
			err := w.check(pair.New, seed)
			if err != nil {
				require.ErrorContains(t, err, "mixed:")
			}
			knownbug.Open(t, "k7-pair-mixes-replicas", err)
		})
	}
}

// Some samples are over four scrapes and 30 s late, but none is four minutes.
func TestKnownATargetsSeriesDifferAfterAStallOfUnderFourMinutes(t *testing.T) {
	for _, seed := range []uint64{43, 84, 248, 330} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := worldOf(seed)
			w.timeout = 4 * 60_000
			err := w.check(pair.New, seed)
			if err != nil {
				require.ErrorContains(t, err, "mixed:")
			}
			knownbug.Open(t, "k7-pair-mixes-replicas", err)
		})
	}
}

func TestKnownAnOutageIsSeldomOffByAScrapeOrTwo(t *testing.T) {
	for name, err := range map[string]error{
		"a shuffled backlog takes a true 0":      playOutages(t, 288, oneCutOff|anyOrder).lostZero,
		"a shuffled backlog leaves a false 0":    playOutages(t, 427, oneCutOff|anyOrder).falseZero,
		"a standby is cut off as an outage ends": playOutages(t, 136, oneCutOff).falseZero,
		"a standby that was down leaves a hole":  playOutages(t, 1409, restarts).hole,
	} {
		t.Run(name, func(t *testing.T) { knownbug.Open(t, "pair-backlog-shortens-true-outage", err) })
	}
}

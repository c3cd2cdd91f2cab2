package dedup_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

// b scrapes a second before a, which misses the scrape after the first that shows the reset.
func TestAResetCountsOnceWhenTheStandbysClockIsAhead(t *testing.T) {
	read := func(at float64) float64 {
		if at < 600 {
			return 500_000 + at
		}
		return at - 600
	}
	for _, every := range []float64{2, 15, 60, 300} {
		for ahead := 0.0; ahead <= max(every, 10); ahead++ {
			var a, b []point
			for at := 600 - 40*every; at <= 600+40*every; at += every {
				if at != 600+every {
					a = append(a, point{at, read(at)})
				}
				b = append(b, point{at - 1 + ahead, read(at - 1)})
			}
			require.Equal(t, 1, resetsOf(shownOf(false, a, b)), "every %g s, %g s ahead", every, ahead)
		}
	}
}

// A counter resets every four scrapes, just after b's. b's clock is 35 s ahead, and a misses a scrape.
// A gauge of that shape must have its hole filled.
func TestKnownACounterThatResetsAgainAndAgainPassesForAGauge(t *testing.T) {
	var a, b []point
	for at := 60.0; at <= 1380; at += 60 {
		if at != 1020 {
			a = append(a, point{at, math.Mod(at, 240)})
		}
		b = append(b, point{at - 1 + 35, math.Mod(at-1, 240)})
	}
	var effect error
	if shown := resetsOf(shownOf(false, a, b)); shown != resetsOf(a) {
		effect = fmt.Errorf("%d resets show as %d", resetsOf(a), shown)
	}
	knownbug.Limit(t, "pair-reading-order", effect)
}

func resetsOf(list []point) (resets int) {
	for i := 1; i < len(list); i++ {
		if list[i].v < list[i-1].v {
			resets++
		}
	}
	return resets
}

func TestScrapesUpToAnHourApartCountOnce(t *testing.T) {
	for interval := 960.0; interval <= 3600; interval += 120 {
		for offset := 7.0; offset < interval; offset += 53 {
			a := counter(0, 24*interval, interval)
			require.Equal(t, a, shownOf(false, a, counter(offset, 24*interval, interval)), "every %g s, %g s apart", interval, offset)
		}
	}
}

// scrapesBut returns 12 scrapes with a few milliseconds of jitter, less the one that is missed.
func scrapesBut(missed int, offset, interval float64) (scrapes []point) {
	for k := range 12 {
		if at := offset + float64(k)*interval + float64(k*k%7)/1000; k != missed {
			scrapes = append(scrapes, point{at, at})
		}
	}
	return scrapes
}

func TestAStandbyFillsAMissedScrapeAtLongIntervals(t *testing.T) {
	for _, interval := range []float64{1200, 1500, 1800, 2400, 2700, 3300, 3600} {
		for offset := 1 - interval/2; offset < interval/2; offset += 13 {
			a := scrapesBut(5, interval, interval)
			for _, missed := range []int{-1, 4, 6} {
				shown := shownOf(false, a, scrapesBut(missed, interval+offset, interval))
				require.Len(t, shown, 12, "every %g s, %g s apart, the standby misses %d", interval, offset, missed)
			}
		}
	}
}

func TestAStandbyTakesOverHourlyScrapes(t *testing.T) {
	shown := shownOf(false, counter(0, 7200, 3600), counter(700, 15_100, 3600))
	require.Equal(t, []float64{0, 3600, 7200, 11_500, 15_100}, timesOf(shown))
}

func TestKnownScrapesOverAnHourApartCanCountTwice(t *testing.T) {
	a := counter(0, 72_000, 7200)
	var broken error
	if len(shownOf(false, a, counter(3000, 72_000, 7200))) != len(a) {
		broken = errors.New("both replicas' scrapes show")
	}
	knownbug.Open(t, "pair-half-hourly-doubled", broken)
}

// a's scrapes take up to a whole interval and a batch's delay. b cannot reach the target, and its 0s come at once.
func TestASlowScrapeHidesTheStandbysLastingFailure(t *testing.T) {
	for _, every := range []float64{15, 60, 300} {
		for offset := 1.0; offset < every; offset += every / 15 {
			now := 11*every + 4.9
			shown := shownOf(true, valued(1, counter(0, 9*every, every)), valued(0, counter(offset, now, every)))
			require.Equal(t, valued(1, counter(0, 9*every, every)), shown, "every %g s, %g s apart", every, offset)
		}
	}
}

// a's scrape of 600 s takes 40 s, and is yet to be sent.
func TestKnownAStandbysFirstFailureShowsBesideASlowScrape(t *testing.T) {
	shown := shownOf(true, valued(1, counter(0, 540, 60)), append(valued(1, counter(20, 560, 60)), point{620, 0}))
	var broken error
	if shown[len(shown)-1].v == 0 {
		broken = errors.New("up reads 0 although the preferred replica has missed no scrape")
	}
	knownbug.Limit(t, "slow-scrape-shows-false-down", broken)
}

// b's first scrape that is not also a's last one is in answers once b has made two more.
func TestAFailingStandbyTakesOverWithinTwoIntervals(t *testing.T) {
	for _, every := range []float64{15, 60, 300, 900} {
		for offset := every / 2; offset < every*3/2; offset += every / 15 {
			first := 9*every + offset + 0.1
			b := valued(0, counter(offset+0.1, first+2*every+1, every))
			shown := shownOf(true, valued(1, counter(0, 9*every, every)), b)
			require.Contains(t, shown, b[9], "every %g s, %g s apart", every, offset)
		}
	}
}

// a misses one scrape, and jitter moves each of the four samples around the hole.
func TestAStandbyHalfAnIntervalAwayFillsAHole(t *testing.T) {
	for jitter := range 256 {
		a := slices.Delete(counter(0, 450, 15), 15, 16)
		b := counter(7.5, 450, 15)
		for k, p := range []*point{&a[14], &b[14], &b[15], &a[15]} {
			p.t += float64(jitter>>(2*k)&3) / 500
		}
		require.Greater(t, len(shownOf(false, a, b)), len(a), "jitter %08b", jitter)
	}
}

package dedup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// cadvisor returns an hour of a pair's scrapes of a target that measures every 10 to 20 s. a is away for a period.
func cadvisor(seed uint64, every int64, away period) []Stream {
	r := rand.New(rand.NewPCG(seed, 9))
	streams := make([]Stream, 2)
	offsets := []int64{0, r.Int64N(every)}
	var measured, next int64
	for scrape := int64(0); scrape < 3600_000; scrape += every {
		for rank, offset := range offsets {
			for ; next <= scrape+offset; next += 10_000 + r.Int64N(10_000) {
				measured = next
			}
			s := &streams[rank]
			isNew := len(s.T) == 0 || s.last() < measured
			if isNew && (rank == 1 || !away.has(scrape)) {
				s.add(measured, float64(measured))
			}
		}
	}
	return streams
}

// The longest such gaps cannot be told from a missed scrape, so a few of the standby's samples show.
func TestATargetsOwnTimestampsSeldomPassForMissedScrapes(t *testing.T) {
	for _, every := range []int64{10_000, 15_000, 30_000, 60_000} {
		var shown [2]int
		for seed := range uint64(200) {
			streams := cadvisor(seed, every, period{})
			for _, run := range new(Chooser).ChooseFrom([][]Stream{streams}, false, streams[0].T[paceGaps])[0] {
				shown[run.Stream] += run.To - run.From
			}
		}
		require.Less(t, 1000*shown[1], shown[0], "every %d ms", every)
	}
}

func TestAHoleInUnevenTimestampsIsFilled(t *testing.T) {
	for _, every := range []int64{10_000, 15_000, 30_000, 60_000} {
		for seed := range uint64(200) {
			streams := cadvisor(seed, every, period{1800_000, 1920_000})
			filled := false
			for _, run := range new(Chooser).Choose([][]Stream{streams}, false)[0] {
				at := streams[run.Stream].T[run.From]
				filled = filled || (run.Stream == 1 && period{1780_000 - every, 1920_000}.has(at))
			}
			require.True(t, filled, "every %d ms, seed %d", every, seed)
		}
	}
}

// unevenStream has gaps of about 29 s, and ends at 284 s.
func unevenStream() (s Stream) {
	for _, at := range []int64{0, 27, 58, 82, 115, 141, 173, 196, 230, 255, 284} {
		s.add(at*1000, 1)
	}
	return s
}

func TestAGapOfOverTwentySecondsMoreThanUsualIsAHole(t *testing.T) {
	for gap, wantRuns := range map[int64]int{49_000: 1, 50_000: 3} {
		a, b := unevenStream(), unevenStream()
		a.add(284_000+gap, 1)
		b.add(309_000, 1)
		require.Len(t, new(Chooser).Choose([][]Stream{{a, b}}, false)[0], wantRuns)
	}
}

func TestAStaleMarkerWaitsLongerForUnevenTimestamps(t *testing.T) {
	for rank := range 2 {
		streams := []Stream{unevenStream(), unevenStream()}
		streams[rank].add(320_000, staleMarker)
		runs := new(Chooser).Choose([][]Stream{streams}, false)[0]
		require.EqualValues(t, 284_000+29_000+30_000, 320_000+runs[len(runs)-1].Delay)
	}
}

// a fails one scrape. b's gap around that is over one and a half of its usual ones, but within its jitter.
func TestUnevenTimestampsRefuteAStaleMarker(t *testing.T) {
	a, b := unevenStream(), unevenStream()
	a.add(320_000, staleMarker)
	b.add(332_000, 1)
	for _, at := range []int64{357_000, 388_000} {
		a.add(at, 1)
		b.add(at, 1)
	}
	require.Zero(t, countShownMarkers([]Stream{a, b}))
}

// blanks returns in how many of 2,000 hours a stale marker is shown, if a's first scrape from a time on fails.
func blanks(every, from int64) (shown int) {
	failed := (from + every - 1) / every * every
	for seed := range uint64(2000) {
		streams := cadvisor(seed, every, period{failed, failed + 1})
		at, found := slices.BinarySearch(streams[0].T, failed)
		if !found {
			streams[0].T = slices.Insert(streams[0].T, at, failed)
			streams[0].V = slices.Insert(streams[0].V, at, staleMarker)
		}
		shown += countShownMarkers(streams)
	}
	return shown
}

func TestOneReplicasFailureDoesNotBlankUnevenTimestamps(t *testing.T) {
	t.Parallel()
	for _, every := range []int64{10_000, 15_000, 30_000, 60_000} {
		assert.Zero(t, blanks(every, 1800_000), "every %d ms", every)
		assert.Zero(t, blanks(every, 120_000), "every %d ms, in a young series", every)
	}
}

func countShownMarkers(streams []Stream) (n int) {
	for _, run := range new(Chooser).Choose([][]Stream{streams}, false)[0] {
		for _, v := range streams[run.Stream].V[run.From:run.To] {
			if value.IsStaleNaN(v) {
				n++
			}
		}
	}
	return n
}

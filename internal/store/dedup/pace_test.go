package dedup

import (
	"math/rand/v2"
	"testing"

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

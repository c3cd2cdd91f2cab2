package pair

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestJudgingAHistoryReadsAboutItsOwnSize(t *testing.T) {
	var dense []Sample
	for at := int64(0); at < 2*longestInterval; at += 500 {
		dense = append(dense, Sample{T: at})
	}
	middle := dense[len(dense)/2:]
	for name, c := range map[string]struct {
		history []Sample
		covered bool
	}{
		"sent again":        {middle[:16], false},
		"one sample":        {[]Sample{{T: middle[0].T + 100}}, true},
		"another replica's": {[]Sample{{T: middle[0].T + 100}, {T: middle[1].T + 100}}, true},
	} {
		read := 0
		covered := Covered(c.history, func(mint, maxt int64) []Sample {
			some := slices.DeleteFunc(slices.Clone(dense), func(s Sample) bool { return s.T < mint || s.T > maxt })
			read += len(some)
			return some
		}, true, nil)
		require.Equal(t, slices.Repeat([]bool{c.covered}, len(c.history)), covered, name)
		require.Less(t, read, 50, name)
	}
}

// imported returns the times that are stored after some blocks, which hold times in tenths of a second.
func imported(named bool, blocks ...[]int64) (times []int64) {
	var stored []Sample
	for _, block := range blocks {
		var history []Sample
		for _, t := range block {
			history = append(history, Sample{T: 100 * t, V: float64(t)})
		}
		read := func(mint, maxt int64) []Sample {
			return slices.DeleteFunc(slices.Clone(stored), func(s Sample) bool { return s.T < mint || s.T > maxt })
		}
		for i, covered := range Covered(history, read, named, nil) {
			if at, found := slices.BinarySearchFunc(stored, history[i].T, atTime); !covered && !found {
				stored = slices.Insert(stored, at, history[i])
			}
		}
	}
	for _, s := range stored {
		times = append(times, s.T/100)
	}
	return times
}

func every(step, from, to int64) (times []int64) {
	for t := from; t <= to; t += step {
		times = append(times, t)
	}
	return times
}

func TestOneNamedReplicasBlocksLoseNothing(t *testing.T) {
	third := func(late bool) []int64 {
		return slices.DeleteFunc(every(150, 0, 9000), func(t int64) bool { return t%450 == 150 != late })
	}
	for name, blocks := range map[string][][]int64{
		"a burst at the edge":         {every(6000, 0, 60000), {60150}},
		"a lowered interval":          {slices.Concat(every(600, 0, 18000), []int64{18050, 18100}), {18150}},
		"uneven":                      {{0, 700, 900, 2500, 2600, 4000}, {4010}, {4020, 5000}},
		"every third scrape was late": {third(false), third(true)},
		"late samples off the beat":   {every(150, 0, 9000), {170, 1010, 1290, 4000, 4420, 8111}},
	} {
		for range 2 {
			require.Equal(t, slices.Sorted(slices.Values(slices.Concat(blocks...))), imported(true, blocks...), name)
			slices.Reverse(blocks)
		}
	}
}

// Replica a has a hole, and each replica's blocks end at one time, which is anywhere in it or near it.
func TestBothReplicasBlocksGiveEachScrapeOnce(t *testing.T) {
	for _, offset := range []int64{-70, -20, -1, 1, 20, 70} {
		for edge := int64(2400); edge < 6600; edge += 50 {
			for _, late := range []bool{false, true} {
				var blocks [][]int64
				for _, all := range [][]int64{slices.Concat(every(150, 150, 3000), every(150, 6000, 9000)), every(150, 150+offset, 9000+offset)} {
					var delayed []int64
					all = slices.DeleteFunc(all, func(t int64) bool {
						if late && (t+75)/150%7 == 3 {
							delayed = append(delayed, t)
							return true
						}
						return false
					})
					i, _ := slices.BinarySearch(all, edge)
					blocks = append(blocks, all[:i], all[i:], delayed)
				}
				blocks = slices.DeleteFunc(blocks, func(b []int64) bool { return len(b) == 0 })
				got := imported(true, blocks...)
				for i := 1; i < len(got); i++ {
					require.InDelta(t, 150, got[i]-got[i-1], 75, "before %d, with b at %+d, an edge at %d, late blocks %t", got[i], offset, edge, late)
				}
				require.Equal(t, got, imported(true, slices.Concat(blocks, blocks)...), "again")
			}
		}
	}
}

func TestALateStaleMarkerOfOnePrometheusIsStored(t *testing.T) {
	var stored []Sample
	for _, at := range every(15_000, 0, 300_000) {
		stored = append(stored, Sample{T: at})
	}
	marker := []Sample{{T: 100_000, V: math.Float64frombits(value.StaleNaN)}}
	read := func(mint, maxt int64) []Sample {
		return slices.DeleteFunc(slices.Clone(stored), func(s Sample) bool { return s.T < mint || s.T > maxt })
	}
	require.Equal(t, []bool{false}, Covered(marker, read, false, nil))
	require.Equal(t, []bool{true}, Covered(marker, read, true, nil), "a second replica's")
}

// Replica a has some scrapes from before remote write, which b then took up. Both are imported, in either order.
func TestScrapesFromBeforeRemoteWriteAreStoredOnce(t *testing.T) {
	for scrapes := int64(1); scrapes < 8; scrapes++ {
		written, a, b := every(150, 150*scrapes+20, 3000), every(150, 0, 2000), every(150, 20, 2000)
		for _, got := range [][]int64{imported(true, written, a, b), imported(true, written, b, a)} {
			require.Less(t, got[0], int64(150))
			for i := 1; i < len(got); i++ {
				require.InDelta(t, 150, got[i]-got[i-1], 75, "before %d, with %d scrapes", got[i], scrapes)
			}
		}
	}
}

func TestKnownALoneScrapeFarFromTheOtherReplicasIsStoredTwice(t *testing.T) {
	var err error
	if got := imported(true, every(600, 200, 6000), []int64{0}); got[0] == 0 {
		err = errors.New("at an interval of a minute, two scrapes are stored 20 s apart")
	}
	knownbug.Open(t, "import-pair-lone-scrape-twice", err)
}

func TestKnownThreeSamplesShowNoSecondReplica(t *testing.T) {
	var err error
	if len(imported(true, []int64{0}, []int64{1, 601})) == 3 {
		err = errors.New("two scrapes are stored 0.1 s apart")
	}
	knownbug.Open(t, "import-pair-lone-scrape-twice", err)
}

func TestKnownANewBeatAtABlocksEdgePassesForAnotherReplicas(t *testing.T) {
	earlier, later := every(600, 0, 12_000), every(300, 12_090, 24_000)
	var err error
	if len(imported(true, earlier, later)) < len(earlier)+len(later) {
		err = errors.New("one Prometheus' first scrape at a new interval is left out")
	}
	knownbug.Open(t, "import-named-new-beat-at-block-edge", err)
}

package pair

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/batch"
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
		stored := &past{samples: dense}
		covered, _ := Covered(c.history, batch.Sender{Source: 'a'}, stored, nil)
		require.Equal(t, slices.Repeat([]bool{c.covered}, len(c.history)), covered, name)
		require.Less(t, stored.read, 50, name)
	}
}

// past is a Past, which load and times give times in tenths of a second.
type past struct {
	samples, sources []Sample
	read, unsure     int
}

func (p *past) some(list []Sample, mint, maxt int64) []Sample {
	list = slices.DeleteFunc(slices.Clone(list), func(s Sample) bool { return s.T < mint || s.T > maxt })
	p.read += len(list)
	return list
}

func (p *past) Samples(mint, maxt int64) []Sample { return p.some(p.samples, mint, maxt) }
func (p *past) Sources(mint, maxt int64) []Sample { return p.some(p.sources, mint, maxt) }

func (p *past) load(from batch.Sender, blocks ...[]int64) *past {
	insert := func(list *[]Sample, s Sample) {
		if at, found := slices.BinarySearchFunc(*list, s.T, atTime); !found {
			*list = slices.Insert(*list, at, s)
		}
	}
	for _, block := range blocks {
		var history []Sample
		for _, t := range block {
			history = append(history, Sample{T: 100 * t, V: float64(t)})
		}
		left, unsure := Covered(history, from, p, nil)
		for i, covered := range left {
			if unsure[i] {
				p.unsure++
			}
			if !covered {
				insert(&p.samples, history[i])
			}
			if !covered && from.Source != 0 {
				insert(&p.sources, Sample{T: history[i].T, V: float64(from.Source)})
			}
		}
	}
	return p
}

func (p *past) times() (times []int64) {
	for _, s := range p.samples {
		times = append(times, s.T/100)
	}
	return times
}

var fromA, fromB = batch.Sender{Source: 'a'}, batch.Sender{Source: 'b'}

// imported returns the times that are stored after some named blocks, if no sample's source is on record.
func imported(blocks ...[]int64) []int64 {
	var p past
	for _, block := range blocks {
		p.load(fromA, block).sources = nil
	}
	return p.times()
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
			require.Equal(t, slices.Sorted(slices.Values(slices.Concat(blocks...))), imported(blocks...), name)
			require.Equal(t, slices.Sorted(slices.Values(slices.Concat(blocks...))), new(past).load(fromA, blocks...).times(), name)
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
				var recorded past
				for replica, all := range [][]int64{slices.Concat(every(150, 150, 3000), every(150, 6000, 9000)), every(150, 150+offset, 9000+offset)} {
					var delayed []int64
					all = slices.DeleteFunc(all, func(t int64) bool {
						if late && (t+75)/150%7 == 3 {
							delayed = append(delayed, t)
							return true
						}
						return false
					})
					i, _ := slices.BinarySearch(all, edge)
					own := slices.DeleteFunc([][]int64{all[:i], all[i:], delayed}, func(b []int64) bool { return len(b) == 0 })
					blocks = append(blocks, own...)
					recorded.load([]batch.Sender{fromA, fromB}[replica], own...)
				}
				got := imported(blocks...)
				for _, got := range [][]int64{got, recorded.times()} {
					for i := 1; i < len(got); i++ {
						require.InDelta(t, 150, got[i]-got[i-1], 75, "before %d, with b at %+d, an edge at %d, late blocks %t", got[i], offset, edge, late)
					}
				}
				require.Equal(t, got, imported(slices.Concat(blocks, blocks)...), "again")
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
	covered, _ := Covered(marker, batch.Sender{}, &past{samples: stored}, nil)
	require.Equal(t, []bool{false}, covered)
	covered, _ = Covered(marker, fromB, &past{samples: stored}, nil)
	require.Equal(t, []bool{true}, covered, "a second replica's")
}

// Replica a has some scrapes from before remote write, which b then took up. Both are imported, in either order.
func TestScrapesFromBeforeRemoteWriteAreStoredOnce(t *testing.T) {
	for scrapes := int64(1); scrapes < 8; scrapes++ {
		written, a, b := every(150, 150*scrapes+20, 3000), every(150, 0, 2000), every(150, 20, 2000)
		for _, got := range [][]int64{imported(written, a, b), imported(written, b, a)} {
			require.Less(t, got[0], int64(150))
			for i := 1; i < len(got); i++ {
				require.InDelta(t, 150, got[i]-got[i-1], 75, "before %d, with %d scrapes", got[i], scrapes)
			}
		}
	}
}

func TestALoneScrapeFarFromTheOtherReplicasIsStoredOnce(t *testing.T) {
	require.Equal(t, every(600, 200, 6000), new(past).load(fromB, every(600, 200, 6000)).load(fromA, []int64{0}).times())
}

func TestThreeSamplesOfTwoReplicasAreTwoScrapes(t *testing.T) {
	require.Equal(t, []int64{0, 601}, new(past).load(fromA, []int64{0}).load(fromB, []int64{1, 601}).times())
}

func TestTwoLoneSamplesGoByTheirTargetsInterval(t *testing.T) {
	for interval, want := range map[uint16][]int64{0: {0, 400}, 15: {0, 400}, 300: {0}} {
		require.Equal(t, want, new(past).load(fromA, []int64{0}).load(batch.Sender{Source: 'b', Interval: interval}, []int64{400}).times(), interval)
	}
}

func TestANewBeatAtABlocksEdgeLosesNothing(t *testing.T) {
	earlier, later := every(600, 0, 12_000), every(300, 12_090, 24_000)
	require.Equal(t, slices.Concat(earlier, later), new(past).load(fromA, earlier, later).times())
	require.Equal(t, slices.Concat(earlier, later), new(past).load(fromA, later, earlier).times())
	require.Equal(t, slices.Concat(earlier, later[1:]), new(past).load(fromA, earlier).load(fromB, later).times(), "the same times from two replicas")
}

func TestASecondReplicaIsJudgedByTheIntervalOfEachTime(t *testing.T) {
	a, b := slices.Concat(every(600, 0, 12_000), every(150, 12_150, 24_000)), slices.Concat(every(600, 200, 11_600), every(150, 12_200, 24_050))
	require.Equal(t, a, new(past).load(fromA, a).load(fromB, b).times())
}

func TestThereIsNoHoleWhereTheRecordOfAReplicaEnds(t *testing.T) {
	b := every(150, 0, 3000)
	require.Equal(t, b, new(past).load(fromB, b[:11]).load(batch.Sender{}, b[11:]).load(fromA, every(150, 100, 1600)).times())
}

func TestLateSamplesOfNoReplicaAreNoEvidenceOfOne(t *testing.T) {
	late, other := every(300, 150, 9000), every(300, 0, 9000)
	require.Equal(t, every(150, 0, 9000), new(past).load(batch.Sender{Source: batch.LateSource}, late).load(batch.Sender{}, other).times())

	late, other = []int64{1500}, slices.Concat(every(150, 0, 1350), every(150, 1650, 3000))
	both := new(past).load(batch.Sender{Source: batch.LateSource}, late).load(batch.Sender{}, other, every(150, 20, 3020))
	require.Equal(t, every(150, 0, 3000), both.times(), "a second replica that the others show")
}

func TestARestoreLeavesNothingOutBesideItsSendersLateSamples(t *testing.T) {
	restored := func(from batch.Sender, values []float64, late ...int) []bool {
		var stored past
		var history []Sample
		for i, v := range values {
			if s := (Sample{T: 15_000 * int64(i), V: v}); slices.Contains(late, i) {
				stored.samples = append(stored.samples, s)
			} else {
				history = append(history, s)
			}
		}
		covered, _ := Covered(history, from, &stored, nil)
		return covered
	}
	own, falls := batch.Sender{Source: batch.OwnBackup}, []float64{1, 5, 2, 6, 7, 8, 9, 10, 11, 12, 13, 14}
	for _, from := range []batch.Sender{own, {}} {
		require.NotContains(t, restored(from, falls, 2, 5, 6, 9), true, "a gauge that falls at the first late one")
	}
	require.NotContains(t, restored(own, make([]float64, 8), 1, 3, 5), true, "every second one")
}

func TestARestoreDoesNotDoubleAReplicaThatScrapesMidway(t *testing.T) {
	own, a, b := batch.Sender{Source: batch.OwnBackup}, every(300, 18_000, 36_000), every(300, 150, 72_000)
	for name, backup := range map[string][]int64{"of one replica": a, "with a change of writer": slices.Concat(a, every(300, 36_150, 45_000))} {
		p := new(past).load(batch.Sender{}, b)
		for range 2 {
			p.unsure, p.sources = 0, nil                                                // a shard records none for its own backup
			seam := func(at int64) bool { return at == 36_000 && len(backup) > len(a) } // the pair itself stored it beside b's next
			require.Equal(t, b, slices.DeleteFunc(p.load(own, backup).times(), seam), name)
			require.Positive(t, p.unsure, "%s: one sender's late samples look the same", name)
		}
	}
}

// The twin is a lone sender whose late samples are the stored ones, which must all be kept.
func TestKnownARefillThatEndsAtAChangeOfWriterIsDoubled(t *testing.T) {
	refill, backup := []int64{150, 450, 750}, []int64{0, 300, 600, 900, 1050}
	var err error
	if p := new(past).load(batch.Sender{}, refill).load(batch.Sender{Source: batch.OwnBackup}, backup); len(p.samples) > len(backup) && p.unsure == 0 {
		err = fmt.Errorf("both replicas' scrapes are stored, and none is in doubt: %v", p.times())
	}
	knownbug.Open(t, "restore-doubles-half-beat", err)
}

func TestKnownARefillThatBeginsAtAChangeOfWriterIsDoubled(t *testing.T) {
	refill, backup := []int64{300, 600, 900}, []int64{0, 150, 450, 750, 1050}
	var err error
	if p := new(past).load(batch.Sender{}, refill).load(batch.Sender{Source: batch.OwnBackup}, backup); len(p.samples) > len(backup) && p.unsure == 0 {
		err = fmt.Errorf("both replicas' scrapes are stored, and none is in doubt: %v", p.times())
	}
	knownbug.Open(t, "restore-doubles-refill-after-change", err)
}

// unsure returns for how many samples of a named history it is a guess whose the stored ones are, if that is not on record.
func unsure(stored, history []int64) int {
	p := new(past).load(batch.Sender{}, stored)
	return p.load(fromA, history).unsure
}

// Each case has a twin with the same times, and the other source, that needs the other outcome.
func TestWhatTimesAloneCannotSettleIsReported(t *testing.T) {
	for name, c := range map[string]struct{ stored, history []int64 }{
		"its own first scrape at a new interval":    {every(600, 0, 12_000), every(300, 12_090, 24_000)},
		"a lone scrape 20 s from another replica's": {every(600, 200, 6000), []int64{0}},
		"three samples of two replicas":             {[]int64{0}, []int64{1, 601}},
		"its own late samples, off the beat":        {every(600, 50, 18_000), every(150, 0, 18_000)},
		"its own other samples, for the late ones":  {every(150, 0, 18_000), every(600, 50, 18_000)},
		"half as many late samples":                 {every(300, 50, 18_000), every(150, 0, 18_000)},
	} {
		require.Positive(t, unsure(c.stored, c.history), name)
		for _, from := range []batch.Sender{fromA, fromB} {
			require.Zero(t, new(past).load(from, c.stored).load(fromA, c.history).unsure, "%s, on record", name)
		}
	}
}

func TestTwoSendersThatScrapeInTurnAreNoGuess(t *testing.T) {
	for name, c := range map[string]struct{ stored, history []int64 }{
		"throughout":                 {every(150, 20, 9000), every(150, 0, 9000)},
		"for the last three scrapes": {every(150, 8570, 9000), every(150, 0, 9000)},
		"around a hole of each":      {slices.Concat(every(150, 20, 2000), every(150, 4520, 9000)), slices.Concat(every(150, 0, 6000), every(150, 7500, 9000))},
		"one that continues it":      {every(150, 9150, 18_000), every(150, 0, 9000)},
	} {
		require.Zero(t, unsure(c.stored, c.history), name)
	}
}

// The twin is a second replica at the same interval, whose import beside unrecorded samples must succeed.
func TestKnownEverySecondSampleLatePassesForAnotherReplica(t *testing.T) {
	late, other := every(300, 150, 9000), every(300, 0, 9000)
	var err error
	if got := len(imported(late, other)); got < len(late)+len(other) && unsure(late, other) == 0 {
		err = fmt.Errorf("%d of %d samples are stored, and none is in doubt", got, len(late)+len(other))
	}
	knownbug.Open(t, "import-source-not-on-record", err)
}

package dedup_test

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/dedup"
)

// Times are in seconds.

type point struct{ t, v float64 }

type parts = [][]point

// counter returns scrapes whose values are their times.
func counter(from, to, every float64) (list []point) {
	for t := from; t <= to; t += every {
		list = append(list, point{t, t})
	}
	return list
}

func valued(v float64, list []point) []point {
	for i := range list {
		list[i].v = v
	}
	return list
}

func markerAt(t float64) []point { return []point{{t, math.Float64frombits(value.StaleNaN)}} }

// shownOf returns what is shown of the streams of a pair.
func shownOf(zeroFails bool, a, b []point) (shown []point) {
	lists := [][]point{a, b}
	streams := make([]dedup.Stream, len(lists))
	for i, list := range lists {
		for _, p := range list {
			streams[i].T = append(streams[i].T, int64(math.Round(p.t*1000)))
			streams[i].V = append(streams[i].V, p.v)
		}
	}
	for _, run := range new(dedup.Chooser).Choose([][]dedup.Stream{streams}, zeroFails)[0] {
		shown = append(shown, lists[run.Stream][run.From:run.To]...)
		shown[len(shown)-1].t += float64(run.Delay) / 1000
	}
	return shown
}

func timesOf(list []point) (times []float64) {
	for _, p := range list {
		times = append(times, p.t)
	}
	return times
}

func TestFixedCases(t *testing.T) {
	ok := func(from, to float64) []point { return counter(from, to, 15) }
	zeros := func(from, to float64) []point { return valued(0, ok(from, to)) }
	once := func(t float64) []point { return append(ok(t, t), markerAt(t+15)...) }
	for name, c := range map[string]struct {
		isUp        bool
		a, b, shown parts
	}{
		"the same timestamps":           {a: parts{ok(0, 90)}, b: parts{ok(0, 150)}, shown: parts{ok(0, 150)}},
		"a backlog from before":         {a: parts{ok(300, 390)}, b: parts{ok(7, 382)}, shown: parts{ok(7, 292), ok(300, 390)}},
		"a hole after the first scrape": {a: parts{ok(0, 0), ok(105, 150)}, b: parts{ok(8, 158)}, shown: parts{ok(0, 0), ok(8, 83), ok(105, 150)}},
		"15 minutes between scrapes":    {a: parts{counter(0, 5400, 900)}, b: parts{counter(100, 5500, 900)}, shown: parts{counter(0, 5400, 900)}},
		"a stops, and the series ends":  {a: parts{ok(0, 30)}, b: parts{ok(2, 62), markerAt(77)}, shown: parts{ok(0, 30), ok(47, 77)}},
		"b stops, and the series ends":  {a: parts{ok(0, 60), markerAt(75)}, b: parts{ok(2, 62)}, shown: parts{ok(0, 60), markerAt(92)}},
		"a dies with the target":        {a: parts{ok(0, 30)}, b: parts{ok(5, 20), markerAt(35)}, shown: parts{ok(0, 30), markerAt(60)}},
		"both see the series end":       {a: parts{ok(0, 30), markerAt(45)}, b: parts{ok(5, 35), markerAt(50)}, shown: parts{ok(0, 45)}},
		"b's clock is ahead": {
			a: parts{ok(0, 60)}, b: parts{{{69, 58}, {84, 73}, {99, 88}, {114, 103}}}, shown: parts{ok(0, 60), ok(84, 114)},
		},
		"the interval is raised": {
			a: parts{counter(0, 40, 5), counter(50, 350, 60)}, b: parts{counter(1, 41, 5), counter(70, 370, 60)},
			shown: parts{counter(0, 40, 5), counter(50, 350, 60)},
		},
		"a reset within a hole": {
			a: parts{ok(0, 60), ok(150, 450)}, b: parts{ok(8, 83), {{98, 8}, {113, 23}, {128, 38}}, ok(203, 443)},
			shown: parts{ok(0, 60), ok(68, 128), ok(150, 450)},
		},
		"a series of one scrape": {a: parts{once(0)}, b: parts{once(1)}, shown: parts{once(0)}},
		"a marker where the other had no series": {
			a: parts{once(15), once(135), ok(240, 345)}, b: parts{once(9), ok(249, 354)}, shown: parts{once(15), once(135), ok(240, 345)},
		},
		"an early marker is no interval": {
			a: parts{ok(0, 0), markerAt(1), ok(200, 500)}, b: parts{ok(232, 502)}, shown: parts{ok(0, 0), markerAt(1), ok(200, 500)},
		},
		"nor are the gaps between appearances": {
			a: parts{once(0), once(300), once(600)}, b: parts{once(667)}, shown: parts{once(0), once(300), once(600), once(667)},
		},
		"b restarts within an outage": {
			isUp: true, a: parts{ok(15, 135), zeros(150, 330), ok(345, 585)}, b: parts{ok(16, 136), zeros(151, 196), ok(331, 586)},
			shown: parts{ok(15, 585)},
		},
		"b misses a whole outage": {
			isUp: true, a: parts{ok(15, 135), zeros(150, 330), ok(345, 585)}, b: parts{ok(16, 61), ok(331, 586)}, shown: parts{ok(15, 585)},
		},
		"a true 0 and then a false one": {
			isUp: true, a: parts{ok(15, 135), zeros(150, 150), ok(165, 435), zeros(450, 450), ok(465, 885)},
			b: parts{ok(22, 142), zeros(157, 157), ok(172, 877)}, shown: parts{ok(15, 435), ok(457, 457), ok(465, 885)},
		},
	} {
		got := shownOf(c.isUp, slices.Concat(c.a...), slices.Concat(c.b...))
		assert.Equal(t, timesOf(slices.Concat(c.shown...)), timesOf(got), name)
	}
}

// A reload gives a replica a new offset, so that one gap is short. That is no new interval, even if it divides the old.
func TestOneShortGapInAReplicasScrapesDoublesNothing(t *testing.T) {
	for short := 1.0; short < 30; short++ {
		for _, offset := range []float64{2, 11, 15, 26} {
			a := slices.Concat(counter(0, 300, 30), counter(300+short, 620, 30))
			require.Equal(t, a, shownOf(false, a, counter(offset, 590, 30)), "a's gap of %g s, b at %g s", short, offset)

			a = counter(0, 600, 30)
			b := slices.Concat(counter(offset, 300+offset, 30), counter(300+offset+short, 590, 30))
			require.Equal(t, a, shownOf(false, a, b), "b's gap of %g s, b at %g s", short, offset)
		}
	}
}

// Both replicas put a 0 at a counter's birth, less than an interval before their first scrapes.
func TestAShortFirstGapDoublesNothing(t *testing.T) {
	for _, every := range []float64{5, 15, 60} {
		born := func(first float64) []point { return append([]point{{0, 0}}, counter(first, 9*every+30, every)...) }
		for a := 1.0; a <= every; a++ {
			for b := 1.0; b <= every; b++ {
				got := timesOf(shownOf(false, born(a), born(b)))
				for i := 2; i < len(got); i++ {
					require.InDelta(t, every, got[i]-got[i-1], every/2, "every %g s, from %g and %g: %v", every, a, b, got)
				}
			}
		}
	}
}

func TestATrueOutageKeepsItsLengthAndAFalseOneGoes(t *testing.T) {
	for _, every := range []float64{2, 15} {
		for _, missed := range []int{1, 3} {
			up := func(offset float64, missed int) []point {
				list := valued(1, counter(offset, 70*every, every))
				valued(0, list[40:40+missed])
				return list
			}
			for offset := 0.0; offset < every; offset += 0.16 * every {
				for _, missedByBoth := range []int{0, missed} {
					got := shownOf(true, up(0, missed), up(offset, missedByBoth))
					for i := 1; i < len(got); i++ {
						require.InDelta(t, every, got[i].t-got[i-1].t, every/2)
					}
					failures := slices.DeleteFunc(got, func(p point) bool { return p.v == 1 })
					require.Len(t, failures, missedByBoth, "every %g s, b at %g s", every, offset)
				}
			}
		}
	}
}

package summary

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

func overTime(series string, reach int64, op leaf.Op) *leaf.Leaf {
	return leaf.New(leaf.Leaf{Matchers: selector("m"), Series: series, Reach: reach, DropName: series != "_", Op: op})
}

func TestInstantsStayRightWhileTheirSamplesChange(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for _, l := range []*leaf.Leaf{
				overTime("_", lookback, leaf.None), overTime("rate(_[5m])", 5*minute, leaf.None), overTime("increase(_[30m]) * 2", 30*minute, leaf.Sum),
				overTime(oracle.Pick(h.Rand, "avg", "min", "max", "count", "sum")+"_over_time(_[2m])", 2*minute, leaf.None),
			} {
				h.add(l, oracle.Pick(h.Rand, plan.Window{}, plan.Window{}, plan.Window{Span: 20 * minute}, plan.Window{Lag: 5 * minute}))
			}
			for range 100 {
				h.clock.Add(h.Int64N(20 * second))
				h.scrape()
				h.settle()
				h.changeData()
				if h.IntN(20) == 0 {
					s := oracle.Pick(h.Rand, h.sources...)
					h.write(s.labels, s.next-h.Int64N(5*second)-1, oracle.Pick(h.Rand, math.NaN(), math.Inf(1)))
				} else if h.IntN(50) == 0 {
					h.sweep(h.now() - 4*minute)
				}
				for _, s := range h.Plan().All() {
					at := s.Window.Edge(h.now()) + 5*second - h.Int64N(25*second+s.Window.Span)
					require.NoError(t, h.compare(h.read(s.ID, s.Leaf, leaf.Instant(at))))
				}
			}
		})
	}
}

func TestMembersWithoutLabelsStillServeARanking(t *testing.T) {
	w, plain := newWorld(t, 1, Config{}), overTime("rate(_[5m])", 5*minute, leaf.None)
	for i := range 5 {
		w.fill(instance(i), w.now()-10*minute, func(n int64) float64 { return float64(n * int64(i+1)) })
	}
	id, top := w.add(plain, anHour()), *plain
	top.Op, top.Param = leaf.TopK, 2
	w.settle()
	w.clock.Add(20 * second)
	w.served(id, leaf.New(top), leaf.Instant(w.now()))
	w.served(id, leaf.New(top), w.last(2*minute, step))
}

func TestASummaryOfRecentInstantsHasTheSeriesThatHaveGone(t *testing.T) {
	f, l := newPodFleet(t, 3), filtered(sumOf(false), []string{"pod"})
	id := f.add(l, plan.Window{Span: 30 * minute})
	f.settle()
	for round := range 40 {
		f.replacePod(round % 3)
		f.scrape()
		f.settle()
		for _, age := range []int64{0, 7 * minute, 23 * minute, 31 * minute} {
			f.served(id, l, leaf.Instant(f.now()-age))
		}
	}
	require.False(t, f.read(id, l, leaf.Instant(f.now()-35*minute)).whole())
}

package store_test

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func podLabels(id int) labels.Labels {
	return labels.FromStrings("__name__", "m", "code", strconv.Itoa(id%3), "job", strconv.Itoa(id%7), "pod", strconv.Itoa(id))
}

// Series come back, retire and move between files while the selection is under way.
func TestSelectionGivesEachSeriesOnceWithAllItsSamples(t *testing.T) {
	for seed := range uint64(8) {
		sh, r := storetest.New(t), rand.New(rand.NewPCG(seed, 0))
		written, now := map[int]int{}, int64(0)
		round := func() {
			now += 3600_000
			sh.Write(func(b *batch.Builder) {
				for _, id := range r.Perm(900)[:100] {
					b.Float(b.Define(podLabels(id)), now, float64(id))
					written[id]++
				}
			})
			sh.Sweep(math.MinInt64)
			if r.IntN(2) == 0 {
				sh.Flush()
			}
			if r.IntN(8) == 0 {
				require.NoError(t, sh.Compact())
			}
		}
		for range 20 {
			round()
		}
		want, end := map[int]int{}, now
		for id, n := range written {
			want[id] = n
		}
		got, classes := map[int]int{}, map[uint32]string{}
		var samples store.Samples
		for sel := sh.Selection(nil, 0, end).ForOneRead([]string{"job"}); ; round() {
			series, err := sel.Next(nil, 1+r.IntN(200))
			require.NoError(t, err)
			if len(series) == 0 {
				break
			}
			for _, s := range series {
				require.NoError(t, sh.Load(s, 0, end, &samples))
				id, job := int(samples.V[0]), sh.Labels(s).Get("job")
				require.NotContains(t, got, id, "seed %d", seed)
				require.Equal(t, strconv.Itoa(id%7), job)
				if before, seen := classes[s.Class()]; seen && s.Class() != 0 {
					require.Equal(t, before, job)
				}
				got[id], classes[s.Class()] = len(samples.T), job
			}
		}
		require.Equal(t, want, got, "seed %d", seed)
		require.Greater(t, len(classes), 7)
	}
}

func TestSelectionsMemoryDoesNotGrowWithRetiredSeries(t *testing.T) {
	const rounds, born = 60, 500
	sh := storetest.New(t)
	for round := range rounds {
		sh.Write(func(b *batch.Builder) {
			for id := max(round-2, 0) * born; id < (round+1)*born; id++ {
				b.Float(b.Define(podLabels(id)), int64(round)*3600_000, 1)
			}
		})
		sh.Sweep(math.MinInt64)
		if round%4 == 3 {
			sh.Flush()
		}
	}
	sel, total := sh.Selection(nil, 0, math.MaxInt64), 0
	for {
		series, err := sel.Next(nil, 100)
		require.NoError(t, err)
		if len(series) == 0 {
			break
		}
		total += len(series)
		require.Less(t, sel.Bytes(), sh.Usage().Series*120)
	}
	require.Equal(t, rounds*born, total)
}

// One series that lives on in the last slot must not keep the memory of those before it, nor bring it back at a restart.
func TestRetiredSeriesLeaveLittleMemory(t *testing.T) {
	const dead = 100_000
	sh := storetest.New(t)
	before := liveHeap()
	sh.Write(func(b *batch.Builder) {
		for id := range dead + 1 {
			b.Float(b.Define(podLabels(id)), 1, 1)
		}
	})
	for at := range int64(4) {
		sh.Append(podLabels(dead), 2+at, 1)
		sh.Sweep(0)
	}
	sh.Flush()
	const compressor = 3 << 20
	require.Less(t, liveHeap()-before-compressor, 8.0*dead)
	sh.Reopen()
	require.Less(t, liveHeap()-before-compressor, 8.0*dead)
	require.EqualValues(t, 1, sh.Usage().Series)
}

func TestAllLiveGivesSeriesThatHaveNothingInRange(t *testing.T) {
	sh := storetest.New(t)
	sh.Append(podLabels(0), 5, 1)
	sh.RetireAll()
	sh.Append(podLabels(1), 1000, 1)
	sh.Write(func(b *batch.Builder) { b.Define(podLabels(2)) })
	for floor, want := range []int{3, 2} {
		sh.Sweep(int64(100 * floor))
		series, err := sh.Selection(nil, 0, 10).ForOneRead(nil).AllLive().Next(nil, 10)
		require.NoError(t, err)
		require.Len(t, series, want)
	}
}

func TestSelectionsFollowSeriesIntoAndOutOfLimbo(t *testing.T) {
	sh := storetest.New(t)
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m"), labels.MustNewMatcher(labels.MatchEqual, "code", "0")}
	step := func(change func(), want int) {
		t.Helper()
		change()
		found, err := sh.Select(nil, ms, 0, math.MaxInt64)
		require.NoError(t, err)
		require.Len(t, found, want)
	}
	write := func(from, to int, at int64) func() {
		return func() {
			for id := from; id < to; id++ {
				sh.Append(labels.FromStrings("__name__", "m", "code", strconv.Itoa(id%3), "pod", strconv.Itoa(id)), at, 1)
			}
		}
	}
	step(write(0, 60, 1), 20)
	step(sh.RetireAll, 20)
	step(write(30, 90, 2), 30)
	step(sh.RetireAll, 30)
	step(sh.Flush, 30)
}

package store_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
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

// Siblings differ in their label names, come late, and retire alone or together, also while they are being picked.
func TestPickAgreesWithPrometheus(t *testing.T) {
	for seed := range uint64(6) {
		sh, r := storetest.New(t), rand.New(rand.NewPCG(seed, 1))
		written, now := map[string]labels.Labels{}, int64(0)
		round := func() {
			now += 60_000
			sh.Write(func(b *batch.Builder) {
				for _, pod := range r.Perm(30)[:12] {
					for _, id := range r.Perm(24)[r.IntN(8):] {
						lset := siblingLabels(int(seed%3), pod, id)
						b.Float(b.Define(lset), now, float64(lset.Hash()>>12))
						written[lset.String()] = lset
					}
				}
			})
			sh.Sweep(math.MinInt64)
			switch r.IntN(12) {
			case 0, 1, 2:
				sh.Flush()
			case 3:
				require.NoError(t, sh.Compact())
			}
		}
		for range 40 {
			round()
			if r.IntN(10) == 0 {
				sh.Reopen()
			}
			ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m0")}[r.IntN(4)/3:]
			for range r.IntN(3) {
				name := []string{"__name__", "job", "pod", "le", "route"}[r.IntN(5)]
				ms = append(ms, labels.MustNewMatcher(labels.MatchType(r.IntN(4)), name, []string{"", "1", "2|3", "m.", "1.*"}[r.IntN(5)]))
			}
			want := map[uint64]labels.Labels{}
			for _, lset := range written {
				if labels.Selector(ms).Matches(lset) {
					want[lset.Hash()>>12] = lset
				}
			}
			by := [][]string{nil, {}, {"pod"}, {"le", "job"}, {"route"}}[r.IntN(5)]
			sel := sh.Selection(ms, 0, now).ForOneRead(by)
			if by != nil && r.IntN(3) == 0 {
				sel.Without(slices.DeleteFunc([]string{"job", "instance", "pod", "le", "route"}, func(name string) bool { return slices.Contains(by, name) }))
			}
			checkPicks(t, sh, sel, by, want, func() int {
				if r.IntN(6) == 0 {
					round()
				}
				return 1 + r.IntN(60)
			})
			require.Empty(t, want, "seed %d: %v", seed, ms)
		}
	}
}

// Picked series are read with no lock, while writes add lanes and rows, other readers index those, and the pool is renewed.
func TestPickedSeriesAreReadWhileTheShardChanges(t *testing.T) {
	sh := storetest.New(t)
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m0"), labels.MustNewMatcher(labels.MatchNotEqual, "le", "1")}
	var (
		readers sync.WaitGroup
		done    atomic.Bool
	)
	read := func() {
		var p store.Picked
		sel := sh.Selection(ms, 0, math.MaxInt64).ForOneRead([]string{"le", "job"})
		classes := map[uint32]string{}
		for assert.NoError(t, sel.Pick(&p, 50)) && len(p.Strips) > 0 {
			for k, strip := range p.Strips {
				for i := range strip.Mask.All {
					lset, class := p.Labels(k, i), p.Classes(k)[i]
					values := lset.Get("le") + "," + lset.Get("job")
					classes[class] = cmp.Or(classes[class], values)
					assert.True(t, lset.Get("le") != "1" && (class == 0 || classes[class] == values), lset)
				}
			}
		}
	}
	for range 3 {
		readers.Go(func() {
			for read(); !done.Load(); {
				read()
			}
		})
	}
	for round := range 300 {
		sh.Write(func(b *batch.Builder) {
			for pod := round / 4; pod < round/4+12; pod++ {
				for id := range min(round-4*pod+48, 20) {
					b.Float(b.Define(siblingLabels(0, pod, id)), int64(round), 1)
				}
			}
		})
		if round%5 == 0 {
			sh.Sweep(0)
		}
	}
	done.Store(true)
	readers.Wait()
}

// siblingLabels returns a series of a target, of kube-state-metrics, or with no job or instance.
func siblingLabels(shape, pod, id int) labels.Labels {
	b := labels.NewBuilder(labels.FromStrings("__name__", "m"+strconv.Itoa(id/20), "pod", strconv.Itoa(pod), "le", strconv.Itoa(id%5)))
	if id%20 >= 5 {
		b.Set("route", strconv.Itoa(id/5))
	}
	switch shape {
	case 0:
		b.Set("job", strconv.Itoa(pod%3)).Set("instance", strconv.Itoa(pod))
	case 1:
		b.Set("job", "1").Set("instance", "state")
	}
	return b.Labels()
}

// checkPicks deletes from want each series that sel gives. It knows a series by its value, and calls between before each pick.
func checkPicks(t *testing.T, sh *storetest.Shard, sel *store.Selection, by []string, want map[uint64]labels.Labels, between func() (most int)) {
	var (
		p       store.Picked
		samples store.Samples
	)
	classes := map[uint32]string{}
	check := func(s store.Series, class uint32, lset labels.Labels) {
		require.NoError(t, sh.Load(s, 0, math.MaxInt64, &samples))
		whole, wanted := want[uint64(samples.V[0])]
		require.True(t, wanted, "%v is not wanted, or comes twice", lset)
		delete(want, uint64(samples.V[0]))
		if by == nil || !lset.IsEmpty() {
			require.Equal(t, whole.String(), lset.String())
		}
		names := append([]string{"__name__"}, by...)
		values := whole.MatchLabels(true, names...).String()
		require.Equal(t, values, s.Labels().MatchLabels(true, names...).String())
		require.Equal(t, class, s.Class())
		if before, seen := classes[class]; seen && class != 0 {
			require.Equal(t, before, values)
		}
		classes[class] = values
	}
	for most := 30; ; {
		require.NoError(t, sel.Pick(&p, most))
		require.LessOrEqual(t, p.Len(), most)
		if p.Len() == 0 {
			return
		}
		most = between()
		masks := make([]lane.Mask, len(p.Strips))
		for k, strip := range p.Strips {
			for i := range strip.Mask.All {
				masks[k] = lane.Only(i)
				series := p.AppendSeries(nil, masks)
				require.Len(t, series, 1)
				check(series[0], p.Classes(k)[i], p.Labels(k, i))
			}
			masks[k] = 0
		}
		for _, s := range p.Series {
			lset := labels.EmptyLabels()
			if by == nil {
				lset = s.Labels()
			}
			check(s, s.Class(), lset)
		}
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

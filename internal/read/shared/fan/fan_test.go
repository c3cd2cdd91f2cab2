package fan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/sched"
)

func randomLists(yield func([]int) bool) {
	rng := rand.New(rand.NewPCG(1, 0))
	for _, n := range []int{0, 1, 2, 100, 2047, 2048, 5000, 70_000} {
		for _, distinct := range []int{1, 3, 1000, 1 << 30} {
			list := make([]int, n)
			for i := range list {
				list[i] = rng.IntN(distinct)
			}
			if !yield(list) {
				return
			}
		}
	}
}

func TestChunksCoverEverythingInOrder(t *testing.T) {
	for list := range randomLists {
		require.True(t, slices.Equal(list, Concat(len(list), 1000, func(lo, hi int) []int { return list[lo:hi] })))
		require.False(t, All(len(list), 1000, func(_, hi int) bool { return hi < len(list) }))
	}
}

func TestAHelpersPanicIsTheCallers(t *testing.T) {
	require.PanicsWithValue(t, "broken", func() { Each(100, chunkNanos, func(int, int) { panic("broken") }) })
}

func TestConcurrentAndNestedLoopsFinishAndGiveBackTheirCores(t *testing.T) {
	var callers sync.WaitGroup
	var items atomic.Int64
	for range 3 * int64(sched.Process().Count()) {
		callers.Go(func() {
			Each(12, chunkNanos, func(int, int) { Each(12, chunkNanos, func(lo, hi int) { items.Add(int64(hi - lo)) }) })
		})
	}
	callers.Wait()
	require.Equal(t, 3*int64(sched.Process().Count())*12*12, items.Load())
	require.Eventually(t, func() bool { return allFree() }, time.Minute, time.Millisecond)
}

func TestSortEqualsTheLibrarys(t *testing.T) {
	for list := range randomLists {
		want := slices.Sorted(slices.Values(list))
		Sort(list, cmp.Compare)
		require.True(t, slices.Equal(want, list))
	}
}

func TestIndexEqualsAMap(t *testing.T) {
	for list := range randomLists {
		var x Index
		numbers := map[int]int{}
		hash := func(v int) uint64 { return uint64(v) * 0x9e3779b97f4a7c15 >> 8 << 8 } // Small ones begin in one slot.
		for _, v := range list {
			want, had := numbers[v]
			if !had {
				want, numbers[v] = len(numbers), len(numbers)
			}
			if got, isNew := x.Add(hash(v)); got != want || isNew == had {
				t.Fatalf("%d got number %d, new %v; want %d", v, got, isNew, want)
			}
		}
		require.Len(t, x.Hashes, len(numbers))
		require.Equal(t, -1, x.Find(1))
		for v, want := range numbers {
			require.Equal(t, want, x.Find(hash(v)))
		}
	}
}

func allFree() bool { return sched.Process().Free() == sched.Process().Count() }

func TestSerialWorkHoldsACoreOnlyUntilItRests(t *testing.T) {
	require.Eventually(t, allFree, time.Minute, time.Millisecond)
	var s Serial
	s.Work()
	time.Sleep(sched.Established.Turn())
	s.Work()
	require.Equal(t, sched.Process().Count()-1, sched.Process().Free())
	s.Rest()
	s.Rest()
	require.True(t, allFree())
}

package fan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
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
		keys, numbers, want := make([]Key, len(list)), map[int]int32{}, make([]int32, len(list))
		for i, v := range list {
			if _, ok := numbers[v]; !ok {
				numbers[v] = int32(len(numbers))
			}
			keys[i], want[i] = KeyOf([]byte(strconv.Itoa(v))), numbers[v]
			if len(list) <= 100 {
				keys[i].hash = 7 // Only the bytes can tell them apart.
			}
		}
		x := NewIndex(keys)
		require.True(t, slices.Equal(want, x.Of))
		require.Equal(t, len(numbers), x.Len)
		require.EqualValues(t, -1, x.Find(KeyOf([]byte("none"))))
		if len(list) > 0 {
			require.Equal(t, want[len(list)/2], x.Find(keys[len(list)/2]))
		}
	}
}

func allFree() bool { return sched.Process().Free() == sched.Process().Count() }

func TestSerialWorkHoldsACoreOnlyUntilItRests(t *testing.T) {
	require.Eventually(t, allFree, time.Minute, time.Millisecond)
	var s Serial
	s.Work()
	time.Sleep(class.Turn())
	s.Work()
	require.Equal(t, sched.Process().Count()-1, sched.Process().Free())
	s.Rest()
	s.Rest()
	require.True(t, allFree())
}

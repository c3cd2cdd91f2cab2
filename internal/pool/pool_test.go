package pool_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/pool"
)

// Each holder fills its slice to its capacity with its own number, so any overlap shows.
func TestLentSlicesNeverOverlap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			p    pool.Slices[int32]
			held [6][]int32
		)
		for round := range 60 {
			if round == 30 {
				runtime.GC()
			}
			holder := rapid.IntRange(0, len(held)-1).Draw(t, "holder")
			n := rapid.IntRange(0, 20_000).Draw(t, "n")
			s := held[holder]
			switch rapid.IntRange(0, 2).Draw(t, "action") {
			case 0:
				p.Put(s)
				s = p.Get(n)
				require.Empty(t, s)
			case 1:
				p.Put(s)
				s = make([]int32, 0, n)
			case 2:
				kept := min(len(s), 5000)
				s = p.Grow(s[:kept], n)
				require.Len(t, s, kept)
			}
			require.GreaterOrEqual(t, cap(s)-len(s), n)
			for len(s) < cap(s) {
				s = append(s, int32(holder+1))
			}
			held[holder] = s
			for i, s := range held {
				require.False(t, slices.ContainsFunc(s, func(x int32) bool { return x != int32(i+1) }))
			}
		}
	})
}

func TestAHugeSliceIsNotRoundedUp(t *testing.T) {
	const n = 16<<20 + 1
	huge := pool.Bytes.Get(n)
	require.Equal(t, n, cap(huge))
	pool.Bytes.Put(huge)
	require.Equal(t, 512, cap(pool.Bytes.Get(1)))
}

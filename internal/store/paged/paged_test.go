package paged

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func TestAListBehavesAsASliceAndMovesNoFullPage(t *testing.T) {
	rng := suite.Rand(t)
	var (
		l, copied List[int]
		want      []int
	)
	for range 400 {
		var first *int
		if l.Len() >= PageLen {
			first = l.At(0)
		}
		n := []int{rng.IntN(3 * PageLen), rng.IntN(4) * PageLen, rng.IntN(20)}[rng.IntN(3)]
		switch rng.IntN(4) {
		case 0:
			l.Extend(uint32(n))
			want = append(want, make([]int, max(n-len(want), 0))...)
		case 1:
			want = want[:min(n, len(want))]
			l.Truncate(uint32(len(want)))
			l.Trim()
			require.LessOrEqual(t, l.Cap(), l.Len()+l.Len()/6+4)
		default:
			for range n / 8 {
				want = append(want, rng.Int())
				l.Append(want[len(want)-1])
			}
		}
		copied.CopyFrom(&l)
		var got []int
		for i, x := range copied.All() {
			got = append(got, *x)
			if *l.At(i) != *x || l.Address(i) != uintptr(unsafe.Pointer(l.At(i))) {
				t.Fatalf("item %d of %d differs", i, l.Len())
			}
		}
		require.True(t, slices.Equal(want, got))
		require.EqualValues(t, len(want), l.Len())
		if first != nil && l.Len() >= PageLen {
			require.Same(t, first, l.At(0))
		}
	}
}

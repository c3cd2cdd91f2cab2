package keys

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suite"
)

func TestEveryBitAndTheLengthCountInAKey(t *testing.T) {
	h, seen := NewHasher("secret"), map[batch.SeriesKey]bool{}
	add := func(p []byte) {
		k := h.Sum(p)
		if k != h.Sum(slices.Clone(p)) || seen[k.Series()] {
			t.Fatalf("the key of %x", p)
		}
		seen[k.Series()] = true
	}
	for n := range 3*blockLen + 2 {
		p := make([]byte, n)
		add(p)
		if nearBlockEnd := (n+1)%blockLen <= 2; n > 70 && !nearBlockEnd {
			continue
		}
		for bit := range 8 * n {
			p[bit/8] ^= 1 << (bit % 8)
			add(p)
			p[bit/8] = 0
		}
	}
}

func TestOrderCountsInAKey(t *testing.T) {
	h := NewHasher("secret")
	for _, size := range []int{8, 16, blockLen} {
		a, b := make([]byte, size), make([]byte, size)
		a[0], b[0] = 1, 2
		require.NotEqual(t, h.Sum(slices.Concat(a, b, a)), h.Sum(slices.Concat(b, a, a)))
		require.NotEqual(t, h.Sum(slices.Concat(a, b)), h.Sum(slices.Concat(b, a)))
	}
}

// The index takes a stripe and a slot from the high bits of the two halves.
func TestSimilarLabelsSpreadOverTheIndex(t *testing.T) {
	h, p := NewHasher("secret"), make([]byte, 200)
	at := suite.Rand(t).IntN(len(p) - 1)
	var a, b [64]int
	for n := range 1 << 16 {
		p[at], p[at+1] = byte(n), byte(n>>8)
		k := h.Sum(p)
		a[k.A>>58]++
		b[k.B>>58]++
	}
	for _, n := range slices.Concat(a[:], b[:]) {
		require.InDelta(t, 1024, n, 256, "bytes from %d", at)
	}
}

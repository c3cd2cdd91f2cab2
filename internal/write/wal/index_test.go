package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func TestAnIndexIsAListOfOffsets(t *testing.T) {
	r := suite.Rand(t)
	var (
		x       index
		first   = uint64(1)
		offsets []int64
		at      int64
	)
	for step := range 200_000 {
		at += 1 + r.Int64N(1000)
		i := first + uint64(len(offsets))
		switch r.IntN(3000) {
		case 0: // The shard has been idle.
			at += 1 << 32
		case 1: // A later epoch replaces some entries.
			i -= r.Uint64N(uint64(len(offsets)) + 1)
		case 2: // A copy replaces the shard.
			i = 1 + r.Uint64N(2*i)
		case 3, 4:
			n := r.IntN(len(offsets) + 1)
			x.dropBefore(append(offsets[:len(offsets):len(offsets)], at)[n])
			first += uint64(n)
			offsets = offsets[n:]
		}
		if i < first || i > first+uint64(len(offsets)) {
			first = i
		}
		offsets = append(offsets[:i-first], at)
		x.put(i, at)

		gotFirst, gotEnd := x.span()
		k := r.IntN(len(offsets))
		if gotFirst != first || gotEnd != i+1 || x.offset(first+uint64(k)) != offsets[k] {
			require.Failf(t, "they differ", "at step %d", step)
		}
	}
}

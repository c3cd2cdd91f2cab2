package keys

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each two bytes of sizes are the length of a series, which may end within a label.
func FuzzWalk(f *testing.F) {
	for seed := range uint64(4) {
		message, ends := walkedMessage(rand.New(rand.NewPCG(seed, 1)))
		var sizes []byte
		from := 0
		for _, to := range ends[:12] {
			sizes = append(sizes, byte((to-from)>>8), byte(to-from))
			from = to
		}
		f.Add(message[:ends[15]], sizes)
	}
	h := NewHasher("secret")
	var names Names
	names.Add("pod")
	f.Fuzz(func(t *testing.T, message, sizes []byte) {
		var fast, slow Walker
		fast.Reset(h, &names, message)
		slow.Reset(h, &names, message)
		from := 0
		for size := range slices.Chunk(sizes[:len(sizes)&^1], 2) {
			to := min(from+int(size[0])<<8+int(size[1]), len(message))
			require.Equal(t, slow.walkSlowly(from, to), fast.Walk(from, to))
			require.Equal(t, []any{slow.Sum, slow.Count, slow.Special, slow.Changed}, []any{fast.Sum, fast.Count, fast.Special, fast.Changed})
			for position := range fast.Count {
				label, key := fast.Label(position)
				require.Equal(t, h.Sum(label), key)
			}
			from = to
		}
	})
}

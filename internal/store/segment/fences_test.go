package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/block"
)

func TestFencesLeadToEachKeyAndCannotMislead(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{1, 16, 17, 255, 256, 257, 4096, 4097, 9000} {
		keys := make([]Key, n)
		for i := range keys {
			keys[i] = Key{r.Uint64N(uint64(n)) << 12, r.Uint64()}
		}
		slices.SortFunc(keys, Key.Compare)
		s := write(t, func(w *Writer) {
			for _, k := range keys {
				w.Add(k, &block.Samples{T: []int64{1}, V: []float64{1}})
			}
		})
		table := &s.records
		require.True(t, table.fenced())
		for _, k := range keys {
			near := 0
			for level := range len(table.fences) + 1 {
				near = table.descend(level, near, k.Hi)
			}
			require.Equal(t, table.searchIn(0, n, Key{Hi: k.Hi}), near)
		}

		for _, level := range table.fences {
			for range len(level) / 4 {
				level[r.IntN(len(level))] = byte(r.Uint32())
			}
		}
		var sought []Sought
		for i, k := range keys {
			require.Equal(t, i, table.search(k))
			sought = append(sought, Sought{k, AllTimes()}, Sought{Key{k.Hi + 1, 0}, AllTimes()})
		}
		var f Finder
		f.Reset(s, 0, 9)
		_, err := new(Search).Run([]*Finder{&f}, sought)
		require.NoError(t, err)
		for i := range sought {
			require.Equal(t, i%2 == 0, f.Has(i))
		}
	}
}

// BenchmarkSearch looks up one key after another, in more tables than the caches hold.
func BenchmarkSearch(b *testing.B) {
	const files, series = 400, 20_000
	r, keys := rand.New(rand.NewPCG(1, 1)), make([]Key, series)
	for i := range keys {
		keys[i] = Key{r.Uint64(), r.Uint64()}
	}
	slices.SortFunc(keys, Key.Compare)
	first := write(b, func(w *Writer) {
		for _, k := range keys {
			w.Add(k, &block.Samples{T: []int64{1}, V: []float64{1}})
		}
	})
	var tables []table
	for range files {
		s, err := FromBytes(slices.Clone(first.data))
		require.NoError(b, err)
		tables = append(tables, s.records)
	}
	for _, name := range []string{"fences", "binary"} {
		b.Run(name, func(b *testing.B) {
			for found := 0; b.Loop(); {
				t := tables[(found+r.IntN(files))%files]
				if name == "binary" {
					t.fences = nil
				}
				found = t.search(keys[r.IntN(series)])
			}
		})
	}
}

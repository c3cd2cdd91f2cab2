package segment

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/block"
)

const releaseSeries = 1200

// bothKinds returns one segment as a mapped file and in memory, and the samples of each of its series.
func bothKinds(t testing.TB) (mapped, inMemory *Segment, samples *block.Samples) {
	var out bytes.Buffer
	w, rng, samples := NewWriter(&out), rand.New(rand.NewPCG(1, 2)), new(block.Samples)
	for i := range int64(600) {
		samples.T, samples.V = append(samples.T, 4000*i), append(samples.V, float64(rng.IntN(50_000)))
	}
	for i := range uint64(releaseSeries) {
		w.Add(Key{Lo: i}, samples)
	}
	require.NoError(t, w.Finish(nil))
	path := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(path, out.Bytes(), 0o600))
	mapped, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	inMemory, err = FromBytes(out.Bytes())
	require.NoError(t, err)
	return mapped, inMemory, samples
}

// The advice that Release gives would zero a segment that is on the heap.
func TestReleaseLosesNothing(t *testing.T) {
	mapped, inMemory, want := bothKinds(t)
	for _, s := range []*Segment{mapped, inMemory} {
		for i := uint64(0); i < releaseSeries; i += 50 {
			var got block.Samples
			require.NoError(t, s.Load(Key{Lo: i}, 0, math.MaxInt64, &got))
			require.Equal(t, want.V, got.V)
			s.Release()
		}
	}
}

// BenchmarkRelease reads one series of a file, or all, with its pages mapped or just released. The release is timed too.
func BenchmarkRelease(b *testing.B) {
	s, _, samples := bothKinds(b)
	for _, c := range []struct {
		name    string
		series  uint64
		release bool
	}{{"one/mapped", 1, false}, {"one/released", 1, true}, {"all/mapped", releaseSeries, false}, {"all/released", releaseSeries, true}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				for i := range c.series {
					samples.Reset()
					if err := s.Load(Key{Lo: i}, 0, math.MaxInt64, samples); err != nil {
						b.Fatal(err)
					}
				}
				if c.release {
					s.Release()
				}
			}
		})
	}
}

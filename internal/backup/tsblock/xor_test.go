package tsblock

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

// randomXOR has changes of gap at the edges of each width, and changed bits at any place.
func randomXOR(r *rand.Rand) []byte {
	chunk := chunkenc.NewXORChunk()
	app, _ := chunk.Appender()
	t, gap, bits := r.Int64N(1<<42)-1<<41, int64(1<<30), r.Uint64()
	for range r.IntN(200) {
		app.Append(0, t, math.Float64frombits(bits))
		if r.IntN(2) == 0 {
			edge := int64(1) << []int{0, 13, 16, 19, 21}[r.IntN(5)]
			gap += (edge + r.Int64N(3) - 1) * (2*r.Int64N(2) - 1)
		}
		t += gap
		if r.IntN(4) > 0 {
			bits ^= r.Uint64() >> r.IntN(64) << r.IntN(64)
		}
	}
	return chunk.Bytes()
}

func libraryXOR(data []byte) (times []int64, bits []uint64, _ error) {
	chunk, err := chunkenc.FromData(chunkenc.EncXOR, data)
	if err != nil {
		return nil, nil, err
	}
	it := chunk.Iterator(nil)
	for it.Next() != chunkenc.ValNone {
		t, v := it.At()
		times = append(times, t)
		bits = append(bits, math.Float64bits(v))
	}
	return times, bits, it.Err()
}

func requireAsLibrary(t *testing.T, data []byte, times []int64, values []float64) {
	wantTimes, wantBits, err := libraryXOR(data)
	require.NoError(t, err)
	require.Equal(t, wantTimes, times)
	for i, v := range values {
		require.Equal(t, wantBits[i], math.Float64bits(v))
	}
}

func TestAChunkOfFloatsDecodesAsInTheLibrary(t *testing.T) {
	r := suite.Rand(t)
	for range 3000 {
		data := randomXOR(r)
		times, values, err := decodeXOR(nil, nil, data)
		require.NoError(t, err)
		requireAsLibrary(t, data, times, values)
		if len(times) > 0 {
			_, _, err = decodeXOR(nil, nil, data[:len(data)-2])
			require.Error(t, err, "a chunk that is cut short")
		}
	}
}

func FuzzDecodeXOR(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 8 {
		f.Add(randomXOR(r))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if times, values, err := decodeXOR(nil, nil, data); err == nil {
			requireAsLibrary(t, data, times, values)
		}
	})
}

func BenchmarkDecodeXOR(b *testing.B) {
	const samples = 120
	r := rand.New(rand.NewPCG(1, 2))
	var chunks []chunkenc.Chunk
	for range 1000 {
		chunk := chunkenc.NewXORChunk()
		app, _ := chunk.Appender()
		v, rise := float64(r.IntN(1e6)), 1+r.IntN(2)*r.IntN(100)
		for i := range int64(samples) {
			v += float64(r.IntN(rise))
			app.Append(0, 1.7e12+i*15_000+r.Int64N(10)/9*5, v)
		}
		chunks = append(chunks, chunk)
	}
	var (
		times  []int64
		values []float64
		it     chunkenc.Iterator
	)
	b.Run("own", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			times, values, _ = decodeXOR(times[:0], values[:0], chunks[i%len(chunks)].Bytes())
		}
	})
	b.Run("library", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			times, values = times[:0], values[:0]
			for it = chunks[i%len(chunks)].Iterator(it); it.Next() != chunkenc.ValNone; {
				t, v := it.At()
				times, values = append(times, t), append(values, v)
			}
		}
	})
}

package block

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

// counter gives decimals that never fall, at any width, pace and size.
func counter(r *rand.Rand, n int) *Samples {
	s := shapes()[0].generate(r.Uint64(), n, -8)
	at, pace, noise, factor := r.Int64N(1<<52)>>r.IntN(53)*int64(r.IntN(3)-1), r.Int64N(1<<r.IntN(22)), 1+r.Int64N(1<<r.IntN(20)), int64(1+r.IntN(2)*r.IntN(9))
	scale, still := math.Pow10(r.IntN(2)*r.IntN(4)), r.IntN(2)*r.IntN(2*n)
	for i := range s.V {
		if i >= still && r.IntN(40) > 0 {
			at += (pace + r.Int64N(noise)) * factor
		}
		s.V[i] = float64(at) / scale
	}
	return s
}

// requireEveryWayAgrees reads a range of a record as a whole, and at some indexes. It returns how many blocks told their ends by their summaries.
func requireEveryWayAgrees(t *testing.T, r *rand.Rand, in *Samples) (summarized int) {
	from := r.IntN(2) * r.IntN(len(in.T))
	to := len(in.T) - r.IntN(2)*r.IntN(len(in.T)-from)
	f := encode(in)
	f.data, f.at = append([]byte{0}, f.data...), f.at+1 // as after a file's header
	var (
		tl Timeline
		d  Decoder
	)
	tl.Reset(in.T[from], in.T[to-1])
	bodies, err := tl.Open(nil, f.data, int(f.at), 0)
	require.NoError(t, err)
	same := func(way string, want, got float64) {
		if !sameBits(want, got) {
			t.Fatalf("%v of %v came back as %v %s", want, in.V, got, way)
		}
	}
	read := 0
	for k := range bodies {
		body := &bodies[k]
		ts, err := tl.AppendTimesOf(nil, k)
		require.NoError(t, err)
		start := slices.Index(in.T, ts[0])
		require.Equal(t, in.T[start:start+len(ts)], ts)
		want := in.V[start : start+len(ts)]
		require.True(t, body.MayHaveStale() || !slices.ContainsFunc(want, value.IsStaleNaN))

		first, end := Within(ts, in.T[from], in.T[to-1])
		read += end - first
		whole := make([]float64, end-first)
		require.NoError(t, d.Read(whole, f.data, body, first))
		for i, v := range whole {
			same("in a row", want[first+i], v)
		}

		const shift, stride = 1000, 2
		indexes := make([]int32, 1+r.IntN(1<<r.IntN(9)))
		for i := range indexes {
			indexes[i] = shift + int32(first+r.IntN(end-first))
		}
		slices.Sort(indexes)
		picked := make([]float64, stride*len(indexes))
		require.NoError(t, d.PickBody(picked, stride, f.data, body, indexes, shift))
		for i, index := range indexes {
			same("by itself", want[index-shift], picked[i*stride])
		}

		if first, last, ok := body.Ends(f.data); ok {
			values := slices.DeleteFunc(slices.Clone(want), value.IsStaleNaN)
			require.Equal(t, [2]float64{values[0], values[len(values)-1]}, [2]float64{first, last})
			summarized++
		}
	}
	require.Equal(t, to-from, read)
	return summarized
}

func mishap(r *rand.Rand, s *Samples) *Samples {
	for range r.IntN(2) * r.IntN(4) {
		i := min(r.IntN(2*len(s.V)), len(s.V)-1)
		s.V[i] = []float64{math.Float64frombits(value.StaleNaN), 0, math.Copysign(0, -1), s.V[i] + 0.5, 1e18, math.Inf(1)}[r.IntN(6)]
	}
	return s
}

func TestEveryWayOfReadingABlockAgrees(t *testing.T) {
	r, summarized := rand.New(rand.NewPCG(1, 7)), 0
	for range 3000 {
		requireEveryWayAgrees(t, r, mishap(r, shapes()[r.IntN(len(shapes()))].generate(r.Uint64(), 1+r.IntN(700), 8)))
		summarized += requireEveryWayAgrees(t, r, mishap(r, counter(r, 1+r.IntN(700))))
	}
	require.Greater(t, summarized, 1000)
}

func FuzzEveryWayOfReading(f *testing.F) {
	f.Add(uint64(1), uint16(300), 0.5)
	f.Fuzz(func(t *testing.T, seed uint64, n uint16, odd float64) {
		r := rand.New(rand.NewPCG(seed, 7))
		in := mishap(r, counter(r, 1+int(n%1000)))
		in.V[r.IntN(len(in.V))] += odd
		requireEveryWayAgrees(t, r, in)
		requireRoundTrip(t, in, 0, len(in.T)-1)
	})
}

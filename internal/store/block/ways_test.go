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

// requireEveryWayAgrees reads a range of a record as a whole, at some ends, and as counts. It reports whether those took it.
func requireEveryWayAgrees(t *testing.T, r *rand.Rand, in *Samples) (counted bool) {
	from := r.IntN(2) * r.IntN(len(in.T))
	to := len(in.T) - r.IntN(2)*r.IntN(len(in.T)-from)
	f, want := encode(in), in.V[from:to]
	f.data, f.at = append([]byte{0}, f.data...), f.at+1 // as after a file's header
	var (
		tl     Timeline
		d      Decoder
		counts Counts
	)
	tl.Reset(in.T[from], in.T[to-1])
	bodies, err := tl.Open(nil, f.data, int(f.at), 0)
	require.NoError(t, err)
	ts, places, err := tl.AppendTimes(nil, nil, bodies, &Edges{})
	require.NoError(t, err)
	require.True(t, slices.Equal(in.T[from:to], ts))

	ends := Ends{Pairs: r.IntN(2) == 0, Seams: r.IntN(2) == 0}
	for range r.IntN(1 << r.IntN(9)) {
		ends.First, ends.End = append(ends.First, r.Int32N(int32(len(ts)))), append(ends.End, 1+r.Int32N(int32(len(ts))))
	}
	slices.Sort(ends.First)
	slices.Sort(ends.End)
	whole, some, left := make([]float64, len(ts)), make([]float64, len(ts)), ends
	counts.Reset(len(ts))
	counted = !slices.ContainsFunc(want[:len(want)-1], value.IsStaleNaN)
	for i, p := range places {
		require.NoError(t, d.Read(whole, f.data, &bodies[i], p.Place, nil))
		require.NoError(t, d.Read(some, f.data, &bodies[i], p.Place, &left))
		counted = counted && bodies[i].Counts()
		if counted {
			counted, err = d.ReadCounts(&counts, f.data, &bodies[i], p.Place)
			require.NoError(t, err)
		}
	}
	same := func(way string, i int32, got float64) {
		if !sameBits(want[i], got) {
			t.Fatalf("sample %d of %v came back as %v %s", i, want, got, way)
		}
	}
	for i, v := range want {
		same("in a row", int32(i), whole[i])
		if counted && !value.IsStaleNaN(v) {
			same("as a count", int32(i), counts.Value(int32(i)))
		}
		if counted && counts.Whole() && !counts.Flat() && !value.IsStaleNaN(v) {
			same("as a change", int32(i), want[i/2]+float64(counts.Numbers[i].Since(counts.Numbers[i/2])))
		}
	}
	for k, end := range ends.End {
		same("as a first", ends.First[k], some[ends.First[k]])
		same("as a last", end-1, some[end-1])
		if ends.Pairs && end > 1 {
			same("as a last but one", end-2, some[end-2])
		}
	}
	return counted
}

func mishap(r *rand.Rand, s *Samples) *Samples {
	for range r.IntN(2) * r.IntN(4) {
		i := min(r.IntN(2*len(s.V)), len(s.V)-1)
		s.V[i] = []float64{math.Float64frombits(value.StaleNaN), 0, math.Copysign(0, -1), s.V[i] + 0.5, 1e18, math.Inf(1)}[r.IntN(6)]
	}
	return s
}

func TestEveryWayOfReadingABlockAgrees(t *testing.T) {
	r, counted := rand.New(rand.NewPCG(1, 7)), 0
	for range 3000 {
		requireEveryWayAgrees(t, r, mishap(r, shapes()[r.IntN(len(shapes()))].generate(r.Uint64(), 1+r.IntN(700), 8)))
		if requireEveryWayAgrees(t, r, mishap(r, counter(r, 1+r.IntN(700)))) {
			counted++
		}
	}
	require.Greater(t, counted, 1000)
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

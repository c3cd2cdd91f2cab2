package block

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

// file holds one record.
type file struct {
	data []byte
	at   int64
}

func encode(s *Samples) (f file) {
	var w Writer
	w.Add(s)
	f.data, f.at = w.Finish(nil, 0, 0)
	f.data = slices.Clip(f.data)
	return f
}

func decode(f file, mint, maxt int64, dst *Samples) error {
	var r Record
	if err := r.Open(f.data, int(f.at), 0); err != nil {
		return err
	}
	return r.Load(mint, maxt, dst)
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func requireRoundTrip(t *testing.T, in *Samples, from, to int) {
	var out Samples
	require.NoError(t, decode(encode(in), in.T[from], in.T[to], &out))
	if !slices.Equal(in.T[from:to+1], out.T) || !slices.EqualFunc(in.V[from:to+1], out.V, sameBits) {
		t.Fatalf("samples %d to %d of %v came back as %v", from, to, in, out)
	}
	var st Stats
	var r Record
	f := encode(in)
	require.NoError(t, r.Open(f.data, int(f.at), 0))
	ok, err := r.Stats(WantSum|WantDrops, in.T[from], in.T[to], &st, new(Samples))
	require.NoError(t, err)
	want, _ := out.Stats(WantSum | WantDrops)
	if ok {
		require.Equal(t, [...]float64{want.First, want.Last, want.Min, want.Max}, [...]float64{st.First, st.Last, st.Min, st.Max})
		size := 1e-28 * float64(want.Count) * max(-want.Min, want.Max)
		require.InDelta(t, 0, want.Sum-st.Sum+(want.Lost-st.Lost), size)
		require.Equal(t, want.Drops, st.Drops)
	}
	if rising := out.V[:out.Rising]; !slices.IsSorted(rising) || slices.ContainsFunc(rising, func(v float64) bool { return v*0 != 0 }) {
		t.Fatalf("%v are said to be finite and to rise", rising)
	}
}

func TestOnlyWhatRisesIsSaidToRise(t *testing.T) {
	for _, c := range []struct {
		values []float64
		rising int
	}{
		{[]float64{0, 0, 1, 7}, 4}, {[]float64{0.5, 0.75}, 2}, {[]float64{3, 3}, 2}, {[]float64{1, 2, 1, 2}, 0},
		{[]float64{0, -1, 4}, 0}, {[]float64{-9, 5, -5, -9}, 0}, {[]float64{0, 5e-324, 0, 1}, 0}, {[]float64{1, math.NaN(), 2}, 0},
	} {
		var out Samples
		require.NoError(t, decode(encode(&Samples{T: []int64{1, 2, 3, 4}[:len(c.values)], V: c.values}), 0, 9, &out))
		require.Equal(t, c.rising, out.Rising, "%v", c.values)
	}
}

func TestAMemoChangesNoLoad(t *testing.T) {
	r, out := rand.New(rand.NewPCG(1, 5)), Samples{Memo: new(Memo)}
	in := shapes()[3].generate(1, 700, 8)
	for range 2000 {
		in.T[r.IntN(len(in.T))] += int64(r.IntN(3) - 1)
		n := len(in.T) - r.IntN(8)/7
		from := r.IntN(2) * r.IntN(n)
		out.Reset()
		require.NoError(t, decode(encode(&Samples{T: in.T[:n], V: in.V[:n]}), in.T[from], math.MaxInt64, &out))
		require.True(t, slices.Equal(in.T[from:n], out.T) && slices.Equal(in.V[from:n], out.V))
	}
}

func TestEveryRangeOfEveryShapeComesBackBitForBit(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 3))
		for _, s := range shapes() {
			in := s.generate(seed, 1+r.IntN(600), (1-2*r.IntN(2))<<r.IntN(12))
			for range r.IntN(3) * r.IntN(40) {
				in.V[r.IntN(len(in.V))] = math.Float64frombits(r.Uint64() >> r.IntN(64) << r.IntN(64))
			}
			from := r.IntN(len(in.T))
			requireRoundTrip(t, in, from, from+r.IntN(len(in.T)-from))
			requireRoundTrip(t, in, 0, len(in.T)-1)
		}
	}
}

func TestColumnsOfEveryWidth(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 4))
	for range 20_000 {
		xs := make([]int64, 1+r.IntN(MaxSamples))
		at, slope, factor, width, wander := r.Int64(), int64(r.Uint64())>>r.IntN(64), int64(1+r.IntN(2)*r.IntN(1000)), r.IntN(65), r.IntN(2) == 0
		rarity := 1 + r.IntN(2)*r.IntN(10)
		for i := range xs {
			xs[i] = at
			if r.IntN(rarity) == 0 {
				xs[i] += int64(r.Uint64()>>(64-width)) * factor
			}
			at += slope * factor
			if wander {
				at = xs[i]
			}
		}
		var got Column
		in := NewInput(AppendWholeColumn(nil, xs))
		got.ReadWhole(&in, len(xs))
		if in.Err() != nil || in.Len() > 0 || !slices.Equal(xs, got[:len(xs)]) {
			t.Fatalf("%v came back as %v", xs, got[:len(xs)])
		}
	}
}

func TestATypicalMixTakesAboutOneAndAHalfBytesASample(t *testing.T) {
	size := 0.0
	for _, s := range shapes() {
		size += s.share * float64(len(encode(s.generate(1, 4800, 8)).data)) / 4800
	}
	require.Less(t, size, 1.5)
}

func TestLoadingAllocatesNothing(t *testing.T) {
	record, out := encode(shapes()[6].generate(1, 300, 8)), new(Samples)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		out.Reset()
		if decode(record, 0, math.MaxInt64, out) != nil {
			t.Fail()
		}
	}))
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	record := encode(shapes()[3].generate(1, 300, 8))
	for _, out := range []*Samples{{}, {Memo: new(Memo)}} {
		for bit := range 8 * len(record.data) {
			out.Reset()
			require.NoError(t, decode(record, math.MinInt64, math.MaxInt64, out))
			record.data[bit/8] ^= 1 << (bit % 8)
			out.Reset()
			require.ErrorIs(t, decode(record, math.MinInt64, math.MaxInt64, out), ErrCorrupt, "bit %d", bit)
			record.data[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestSeriesWithTheSameTimesShareThem(t *testing.T) {
	var w Writer
	var data []byte
	var offsets, sizes []int64
	// The second has other times, and the last differs from the first in one.
	series := []*Samples{shapes()[0].generate(1, 600, 32), shapes()[0].generate(2, 600, 32), shapes()[0].generate(1, 600, 32), shapes()[0].generate(1, 600, 32)}
	series[2].V[7]++
	series[3].T[400]++
	for _, s := range series {
		w.Add(s)
		record, at := w.Finish(nil, int64(len(data)), 0)
		data, offsets, sizes = append(data, record...), append(offsets, at), append(sizes, int64(len(record)))
	}
	require.Less(t, 3*sizes[2], sizes[0])
	out := Samples{Memo: new(Memo)}
	for i, want := range series {
		out.Reset()
		require.NoError(t, decode(file{data, offsets[i]}, math.MinInt64, math.MaxInt64, &out))
		require.True(t, slices.Equal(want.T, out.T) && slices.Equal(want.V, out.V), "series %d", i)
	}
}

func FuzzValues(f *testing.F) {
	f.Add(wire.AppendFloat(wire.AppendFloat(wire.AppendFloat(nil, 0.1), 0.30000000000000004), math.Inf(-1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := Samples{T: []int64{math.MinInt64}, V: []float64{0}}
		for ; len(data) >= 8; data = data[8:] {
			in.T = append(in.T, in.T[len(in.T)-1]+1<<(data[0]%44))
			in.V = append(in.V, math.Float64frombits(binary.LittleEndian.Uint64(data)))
		}
		requireRoundTrip(t, &in, 0, len(in.T)-1)
	})
}

// FuzzRecord gets past the checksums, to the decoders behind them.
func FuzzRecord(f *testing.F) {
	for _, s := range shapes() {
		var w Writer
		w.Add(s.generate(1, 70, 8))
		f.Add(w.spans, w.times, w.directory, w.bodies)
	}
	f.Fuzz(func(t *testing.T, spans, times, directory, bodies []byte) {
		r := Record{spans: NewInput(spans), times: NewInput(times), directory: NewInput(directory), bodies: NewInput(bodies)}
		for r.next() {
			var out Samples
			r.block.Stats(WantSum)
			if r.block.kind <= kindBits && r.block.loadFloats(r.block.MinT+5000, r.block.MaxT, nil, &out) == nil {
				require.Len(t, out.V, len(out.T))
				require.LessOrEqual(t, len(out.T), r.block.Count)
			}
		}
	})
}

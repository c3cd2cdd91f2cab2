package head

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/block"
)

func TestABufferGivesBackWhatCameAfterTheLastCut(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 7))
	var (
		a         Arena
		b         Buffer
		want, got block.Samples
	)
	at, scale := int64(math.MinInt64+2), 1.0
	for i := range 100_000 {
		if r.IntN(30) == 0 {
			scale = math.Pow10(r.IntN(9))
		}
		v := float64(int64(r.Uint64())>>r.IntN(64)) / scale
		if r.IntN(10) == 0 {
			v = math.Float64frombits(r.Uint64() << r.IntN(65))
		}
		at += 1 + r.Int64N(1<<r.IntN(45))
		a.Append(&b, 0, at, v)
		want.Insert(len(want.T), at, v, nil)
		if r.IntN(200) > 0 {
			continue
		}
		from := r.IntN(2) * r.IntN(len(want.T))
		got.Reset()
		a.Load(&b, want.T[from]-int64(r.IntN(2)*(1-min(from, 1))), math.MaxInt64, &got)
		if !slices.Equal(want.T[from:], got.T) || !slices.EqualFunc(want.V[from:], got.V, func(x, y float64) bool { return math.Float64bits(x) == math.Float64bits(y) }) {
			t.Fatalf("at sample %d, %v came back as %v", i, want, got)
		}
		f := NewFrozen(1)
		a.Freeze(f)
		f.Take(&b)
		a.Thaw()
		want.Reset()
	}
}

// FuzzSiblings takes two bytes for each sample of four series that mostly share their times. It reads each at the ends of
// some windows, and checks what the flags rule out.
func FuzzSiblings(f *testing.F) {
	seed := make([]byte, 3000)
	for i, r := 0, rand.New(rand.NewPCG(1, 8)); i < len(seed); i++ {
		seed[i] = byte(r.IntN(256) >> r.IntN(8))
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var (
			a       Arena
			buffers [4]Buffer
			want    [4]block.Samples
			last    [4]float64
		)
		for i := 0; i+1 < len(data); i += 2 {
			k, how, x := i/2%4, data[i], float64(data[i+1])
			at := int64(i/8)<<20 + int64(how>>7)<<(how>>4&7*2)
			if how&15 == 15 {
				continue
			}
			v := []float64{last[k] + x, last[k], last[k] + x*x*x, last[k] + x/100, x, -x, x / 3, math.Float64frombits(value.StaleNaN), math.NaN(), x * 1e17}[how&15%10]
			if !math.IsNaN(v) {
				last[k] = v
			}
			a.Append(&buffers[k], 0, at, v)
			want[k].Insert(len(want[k].T), at, v, nil)
		}
		for k := range buffers {
			if n := len(want[k].T); n > 0 {
				from, to := int(data[0])*n/512, n-int(data[1])*n/512
				checkRun(t, a.run(&buffers[k]), want[k].T[from:to], want[k].V[from:to], 1+int32(data[k%len(data)]%9))
			}
		}
	})
}

func checkRun(t *testing.T, r Run, ts []int64, vs []float64, stride int32) {
	times, p, _ := r.AppendTimes(nil, Range{MinT: ts[0], MaxT: ts[len(ts)-1]})
	if !slices.Equal(ts, times) {
		t.Fatalf("%v came back as %v", ts, times)
	}
	ends := block.Ends{Pairs: true}
	for i := int32(0); int(i+stride) <= len(ts); i += 3 * stride {
		ends.First, ends.End = append(ends.First, i), append(ends.End, i+stride)
	}
	got := make([]float64, len(ts))
	flags := r.Read(got, p, &ends)
	for k, end := range ends.End {
		for _, i := range []int32{ends.First[k], end - 1, max(end-2, 0)} {
			if math.Float64bits(got[i]) != math.Float64bits(vs[i]) {
				t.Fatalf("value %d of %v came back as %v", i, vs, got[i])
			}
		}
	}
	for i, v := range vs {
		if (flags&Stale == 0 && value.IsStaleNaN(v)) || (flags&Falls == 0 && i > 0 && v < vs[i-1]) {
			t.Fatalf("value %d of %v belies the flags %d", i, vs, flags)
		}
	}
}

package head

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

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
		if want.Insert(len(want.T), at, v, nil); r.IntN(200) > 0 {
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

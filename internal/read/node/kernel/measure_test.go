package kernel

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
)

func TestWindowsMeasuredTogetherAreAsMeasuredAlone(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		interval := 1 + r.Int64N(1<<r.IntN(28))
		f := frame{reach: 1 + r.Int64N(20*interval)}
		f.grid = leaf.Grid{Start: r.Int64N(1<<42) - 1<<41, Step: 1 + r.Int64N(5*interval), N: 1 + r.IntN(40)}
		at, jitter := f.grid.Start+r.Int64N(40*interval)-30*interval, 1+interval>>r.IntN(12)
		for range 1 + r.IntN(80) {
			f.t = append(f.t, at)
			at += interval*(1+r.Int64N(9)/8*r.Int64N(30)) + r.Int64N(jitter)
		}
		f.cutWindows()
		e := extrapolation{per: seconds(f.reach)}
		windows := make([]rowWindow, f.grid.N)
		e.measureAll(windows, &f)
		for i, got := range windows {
			if first, last := f.lo[i], f.hi[i]-1; first < last {
				var want rowWindow
				end := f.grid.At(i)
				e.measure(&want, f.t[first]-(end-f.reach), f.t[last]-f.t[first], end-f.t[last], int64(last-first))
				require.Equal(t, want, got)
			}
		}
	}
}

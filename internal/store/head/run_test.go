package head

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
)

// FuzzRuns gives two strips the same samples, lane after lane: one takes them in runs, and the other one by one.
func FuzzRuns(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 11))
		sometimes := func() func() bool {
			p := []float64{0, 0, 0.002, 0.03, 0.3}[r.IntN(5)]
			return func() bool { return r.Float64() < p }
		}
		misses, strays, odd, turns := sometimes(), sometimes(), sometimes(), sometimes()
		lanes := 1 + r.IntN(lane.Count)
		quick, slow := newSiblings(lanes), newSiblings(lanes)
		quick.runs = true
		var scrape [lane.Count]int64
		var last [lane.Count]float64
		for range 40 {
			i := r.IntN(lanes)
			for range 1 + r.IntN(1<<r.IntN(9)) {
				scrape[i]++
				at := scrape[i]*15_000 + scrape[i]*scrape[i]%7
				if strays() {
					at += r.Int64N(5000)
				}
				x := float64(r.IntN(1 << r.IntN(12)))
				v := last[i] + x*float64(i%3)
				if odd() {
					v = []float64{v + x*x*x, v + x/100, -x, x / 3, staleMarker(), math.NaN(), x * 1e17, math.Copysign(0, -1)}[r.IntN(8)]
				} else {
					last[i] = v
				}
				if !misses() {
					quick.add(i, at, v)
					slow.add(i, at, v)
				}
			}
			quick.flush()
			requireSameLane(t, slow, quick, i)
			if turns() {
				quick.turn()
				slow.turn()
			}
		}
		quick.check(t, r)
	})
}

func requireSameLane(t *testing.T, want, got *siblings, i int) {
	require.Equal(t, want.buffers[i].last, got.buffers[i].last)
	a, _ := want.Current(want.strip, lane.Only(i))
	b, _ := got.Current(got.strip, lane.Only(i))
	require.Equal(t, a.lanes, b.lanes)
	require.Equal(t, a.strain, b.strain)
	require.Equal(t, a.data[:a.rowAt(a.Len())], b.data[:b.rowAt(b.Len())])
}

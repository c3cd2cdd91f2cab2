package block

import (
	"math"
	"math/rand/v2"
)

// shape is a kind of series. next gives the value after v.
type shape struct {
	name  string
	share float64 // of a typical fleet's series
	next  func(r *rand.Rand, v float64) float64
}

func shapes() []shape {
	return []shape{
		{"constant", 0.25, func(*rand.Rand, float64) float64 { return 1 }},
		{"rare_counter", 0.2, func(r *rand.Rand, v float64) float64 { return v + float64(r.IntN(20)/19) }},
		{"counter", 0.25, func(r *rand.Rand, v float64) float64 { return v + float64(100+r.IntN(60)) }},
		{"seconds_counter", 0.05, func(r *rand.Rand, v float64) float64 { return v + float64(r.IntN(400))*0.01 }},
		{"pages_gauge", 0.05, func(r *rand.Rand, v float64) float64 { return max(1<<30, v+float64(r.IntN(201)-100)*4096) }},
		{"decimal_gauge", 0.15, func(r *rand.Rand, _ float64) float64 { return math.Round(4000+r.NormFloat64()*100) / 100 }},
		{"noisy_float", 0.05, func(r *rand.Rand, _ float64) float64 { return 40 + r.NormFloat64() }},
	}
}

// generate gives n samples 4 s apart, each up to jitter-1 ms late. With a negative jitter, only one in four is late,
// as when Prometheus has moved the others onto its schedule.
func (s shape) generate(seed uint64, n, jitter int) *Samples {
	r, out, v := rand.New(rand.NewPCG(seed, 2)), new(Samples), 0.0
	for i := range n {
		v = s.next(r, v)
		late := r.IntN(max(jitter, -jitter))
		if jitter < 0 && r.IntN(4) > 0 {
			late = 0
		}
		out.T, out.V = append(out.T, 1_700_000_000_000+int64(i*4000+late)), append(out.V, v)
	}
	return out
}

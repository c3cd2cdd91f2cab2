package kernel

import (
	"math"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
)

// moments describes a run of samples by its means and its sums of products about them. The means
// are relative to the run's first sample, so a large value or timestamp costs no precision.
type moments struct {
	first      int32 // index
	n          float64
	t, v       float64 // means, the time in seconds
	tt, tv, vv float64
}

func (f *frame) momentsOf(lo, hi int32) moments {
	m := moments{first: lo, n: float64(hi - lo)}
	times, values := f.t[lo:hi], f.v[lo:hi]
	var millis int64
	for i, x := range values {
		millis += times[i] - times[0]
		m.v += x - values[0]
	}
	m.t, m.v = float64(millis)/1000/m.n, m.v/m.n
	for i, x := range values {
		dt, dv := float64(times[i]-times[0])*1e-3-m.t, x-values[0]-m.v
		m.tt, m.tv, m.vv = m.tt+dt*dt, m.tv+dt*dv, m.vv+dv*dv
	}
	return m
}

func (f *frame) mergeMoments(a, b moments) moments {
	dt := float64(f.t[b.first]-f.t[a.first])/1000 + (b.t - a.t)
	dv := f.v[b.first] - f.v[a.first] + (b.v - a.v)
	share := b.n / (a.n + b.n)
	weight := share * a.n
	return moments{
		first: a.first, n: a.n + b.n, t: a.t + dt*share, v: a.v + dv*share,
		tt: a.tt + b.tt + dt*dt*weight, tv: a.tv + b.tv + dt*dv*weight, vv: a.vv + b.vv + dv*dv*weight,
	}
}

func slideMoments(f *frame, value func(step int, m moments) float64) bool {
	f.prepare()
	slide(f.out, f.lo, f.hi, &f.moments, f.momentsOf, f.mergeMoments, func(i int, m moments) float64 {
		x := value(i, m)
		if math.IsInf(x, 0) {
			return math.NaN() // as an infinite sample always makes it in Prometheus
		}
		return x
	})
	return !f.mayHaveOverflowed()
}

func stdvarOverTime(f *frame) bool {
	return slideMoments(f, func(_ int, m moments) float64 { return m.vv / m.n })
}

func stddevOverTime(f *frame) bool {
	return slideMoments(f, func(_ int, m moments) float64 { return math.Sqrt(m.vv / m.n) })
}

func deriv(f *frame) bool {
	return slideMoments(f, func(_ int, m moments) float64 {
		if m.n < 2 {
			return partial.Absent()
		}
		return m.tv / m.tt
	})
}

func predictLinear(f *frame) bool {
	ahead, finite := f.horizons.on(f.window.call, f.grid)
	return finite && slideMoments(f, func(i int, m moments) float64 {
		if m.n < 2 {
			return partial.Absent()
		}
		fromMean := float64(f.grid.At(i)-f.t[m.first])/1000 - m.t + ahead[i]
		return f.v[m.first] + (m.v + m.tv/m.tt*fromMean)
	})
}

// horizons has predict_linear's parameter at each step, which is the same for series after series.
type horizons struct {
	call   *call
	grid   leaf.Grid
	ahead  []float64
	finite bool
}

func (h *horizons) on(c *call, g leaf.Grid) (ahead []float64, finite bool) {
	if h.call != c || h.grid != g {
		h.call, h.grid, h.ahead, h.finite = c, g, resize(h.ahead, g.N), true
		for i := range h.ahead {
			if h.ahead[i] = c.params[0]; c.horizon != nil {
				h.ahead[i] = c.horizon(g.At(i))
			}
			h.finite = h.finite && h.ahead[i]*0 == 0
		}
	}
	return h.ahead, h.finite
}

package kernel

import (
	"math"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// The functions here repeat Prometheus' arithmetic for each window, operation for operation. Sliding would be quicker
// for long windows, but it rounds otherwise, and a slope of -1e-18 in place of 0 fires an alert (journal/rounding.md).

// eachSpread is eachWindow, but gives flat a window whose samples are one finite value.
func (f *frame) eachSpread(atLeast int32, flat func(step int, x float64) float64, value func(step int, t []int64, v []float64) float64) bool {
	f.prepare()
	var same, seen int32 // the samples in [same, seen) are equal
	for i, hi := range f.hi {
		for ; seen < hi; seen++ {
			if f.v[seen] != f.v[same] {
				same = seen
			}
		}
		switch lo := f.lo[i]; {
		case hi-lo < atLeast:
			f.out[i] = partial.Absent()
		case same <= lo && f.v[lo]*0 == 0:
			f.out[i] = flat(i, f.v[lo])
		case !f.spend(int(hi - lo)):
			return true
		default:
			f.out[i] = value(i, f.t[lo:hi], f.v[lo:hi])
		}
	}
	return !f.mayHaveOverflowed()
}

func zero(int, float64) float64 { return 0 }

// variance is Welford's method, with both sums compensated.
func variance(v []float64) float64 {
	var mean, squares pair
	for i, x := range v {
		gap := x - (mean.a + mean.b)
		mean = mean.plus(gap / float64(i+1))
		squares = squares.plus(float64(gap * (x - (mean.a + mean.b))))
	}
	return (squares.a + squares.b) / float64(len(v))
}

func stdvarOverTime(f *frame) bool {
	return f.eachSpread(1, zero, func(_ int, _ []int64, v []float64) float64 { return variance(v) })
}

func stddevOverTime(f *frame) bool {
	return f.eachSpread(1, zero, func(_ int, _ []int64, v []float64) float64 { return math.Sqrt(variance(v)) })
}

// fit returns the least-squares line through some samples: its slope a second, and its value at origin.
func fit(t []int64, v []float64, origin int64) (slope, intercept float64) {
	var xs, ys, xys, xxs pair
	for i, y := range v[:len(t)] {
		x := seconds(t[i] - origin)
		xs = xs.plus(x)
		ys = ys.plus(y)
		xys = xys.plus(float64(x * y))
		xxs = xxs.plus(float64(x * x))
	}
	n, x, xx := float64(len(t)), xs.a+xs.b, xxs.a+xxs.b
	y := partial.Settle(ys.a, ys.b)
	xy := partial.Settle(xys.a, xys.b)
	slope = (xy - x*y/n) / (xx - x*x/n)
	return slope, y/n - slope*x/n
}

func deriv(f *frame) bool {
	return f.eachSpread(2, zero, func(_ int, t []int64, v []float64) float64 {
		slope, _ := fit(t, v, t[0])
		return slope
	})
}

func predictLinear(f *frame) bool {
	ahead, finite := f.horizons.on(f.window.call, f.grid)
	return finite && f.eachSpread(2, func(i int, x float64) float64 { return 0*ahead[i] + x }, func(i int, t []int64, v []float64) float64 {
		slope, intercept := fit(t, v, f.grid.At(i)+f.window.call.offset)
		return slope*ahead[i] + intercept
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
			h.ahead[i] = c.params[0]
			if c.horizon != nil {
				h.ahead[i] = c.horizon(g.At(i))
			}
			h.finite = h.finite && h.ahead[i]*0 == 0
		}
	}
	return h.ahead, h.finite
}

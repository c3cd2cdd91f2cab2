package kernel

import (
	"math"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// The functions here repeat Prometheus' arithmetic for each window, operation for operation. Sliding would be quicker
// for long windows, but it rounds otherwise, and a slope of -1e-18 in place of 0 fires an alert (journal/rounding.md).

// abreast is some windows of one series, which are worked on side by side. Each has a lane.
type abreast struct {
	n       int
	steps   [lane.Count]int
	los     [lane.Count]int32
	origins [lane.Count]int64 // of lines
	sums    [4]rowSums        // as in spread or line
}

// begin clears the sums, and returns how many samples of each window the vector code is to add.
func (w *abreast) begin(f *frame) int32 {
	if !hasMomentsVector || !lane.Vector || w.n < lane.QuadLen {
		return 0
	}
	w.sums = [4]rowSums{}
	for l := w.n; l < lane.Count; l++ { // Spare lanes repeat the first window.
		w.los[l] = w.los[0]
	}
	shortest := int32(math.MaxInt32)
	for _, step := range w.steps[:w.n] {
		shortest = min(shortest, f.hi[step]-f.lo[step])
	}
	return shortest
}

func (w *abreast) sum(i, l int) pair { return pair{w.sums[i].a[l], w.sums[i].b[l]} }

// eachSpread is eachWindow, but gives flat a window whose samples are one finite value. values writes the steps of the others.
func (f *frame) eachSpread(atLeast int32, flat func(step int, x float64) float64, values func(*abreast)) bool {
	f.prepare()
	if f.abreast == nil {
		f.abreast = new(abreast)
	}
	w := f.abreast
	w.n = 0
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
			w.steps[w.n] = i
			w.los[w.n] = lo
			w.n++
		}
		if w.n == lane.Count {
			values(w)
			w.n = 0
		}
	}
	values(w)
	return !f.mayHaveOverflowed()
}

func zero(int, float64) float64 { return 0 }

// spread is the state of Welford's method, with both sums compensated.
type spread struct{ mean, squares pair }

// add takes in the values from v[done] on.
func (s *spread) add(v []float64, done int) {
	mean, squares := s.mean, s.squares
	for i := done; i < len(v); i++ {
		gap := v[i] - (mean.a + mean.b)
		mean = mean.plus(gap / float64(i+1))
		squares = squares.plus(float64(gap * (v[i] - (mean.a + mean.b))))
	}
	*s = spread{mean, squares}
}

// variances writes the variance of each window of w.
func (f *frame) variances(w *abreast) {
	done := int(w.begin(f))
	if done > 0 {
		spreadsVector(w, &f.v[0], done)
	}
	for l, step := range w.steps[:w.n] {
		var s spread
		if done > 0 {
			s = spread{w.sum(0, l), w.sum(1, l)}
		}
		v := f.v[f.lo[step]:f.hi[step]]
		s.add(v, done)
		f.out[step] = (s.squares.a + s.squares.b) / float64(len(v))
	}
}

func stdvarOverTime(f *frame) bool { return f.eachSpread(1, zero, f.variances) }

func stddevOverTime(f *frame) bool {
	return f.eachSpread(1, zero, func(w *abreast) {
		f.variances(w)
		for _, step := range w.steps[:w.n] {
			f.out[step] = math.Sqrt(f.out[step])
		}
	})
}

// line is the sums from which a least-squares line follows. x is in seconds from an origin.
type line struct{ xs, ys, xys, xxs pair }

func (s *line) add(t []int64, v []float64, origin int64) {
	xs, ys, xys, xxs := s.xs, s.ys, s.xys, s.xxs
	for i, y := range v[:len(t)] {
		x := seconds(t[i] - origin)
		xs = xs.plus(x)
		ys = ys.plus(y)
		xys = xys.plus(float64(x * y))
		xxs = xxs.plus(float64(x * x))
	}
	*s = line{xs, ys, xys, xxs}
}

// solve returns the slope a second of the line through n samples, and its value at the origin.
func (s *line) solve(n float64) (slope, intercept float64) {
	x, xx := s.xs.a+s.xs.b, s.xxs.a+s.xxs.b
	y := partial.Settle(s.ys.a, s.ys.b)
	xy := partial.Settle(s.xys.a, s.xys.b)
	slope = (xy - x*y/n) / (xx - x*x/n)
	return slope, y/n - slope*x/n
}

// fit writes the value of the line through each window of w.
func (f *frame) fit(w *abreast, origin func(step int) int64, value func(step int, slope, intercept float64) float64) {
	for l, step := range w.steps[:w.n] {
		w.origins[l] = origin(step)
	}
	done := w.begin(f)
	if done > 0 {
		linesVector(w, &f.t[0], &f.v[0], int(done))
	}
	for l, step := range w.steps[:w.n] {
		var s line
		if done > 0 {
			s = line{w.sum(0, l), w.sum(1, l), w.sum(2, l), w.sum(3, l)}
		}
		lo, hi := f.lo[step], f.hi[step]
		s.add(f.t[lo+done:hi], f.v[lo+done:hi], w.origins[l])
		slope, intercept := s.solve(float64(hi - lo))
		f.out[step] = value(step, slope, intercept)
	}
}

func deriv(f *frame) bool {
	origin := func(step int) int64 { return f.t[f.lo[step]] }
	value := func(_ int, slope, _ float64) float64 { return slope }
	return f.eachSpread(2, zero, func(w *abreast) { f.fit(w, origin, value) })
}

func predictLinear(f *frame) bool {
	ahead, finite := f.horizons.on(f.window.call, f.grid)
	origin := func(step int) int64 { return f.grid.At(step) + f.window.call.offset }
	value := func(step int, slope, intercept float64) float64 { return slope*ahead[step] + intercept }
	flat := func(step int, x float64) float64 { return value(step, 0, x) }
	return finite && f.eachSpread(2, flat, func(w *abreast) { f.fit(w, origin, value) })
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

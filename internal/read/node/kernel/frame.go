package kernel

import (
	"context"
	"math"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// frame is what a kernel works on: one series' samples, a grid, and room for the results.
type frame struct {
	window *window
	grid   leaf.Grid
	reach  int64
	t      []int64
	v      []float64
	rising int // so many of v are known to be finite, and none below the one before
	out    []float64

	// The window of step i is the samples in [lo[i], hi[i]). Both lists rise, and lie in cuts.
	lo, hi []int32
	cuts   []int32
	timing timing

	// A kernel whose work grows with steps times window stops if ctx has ended, and sets err.
	ctx   context.Context
	spent int
	err   error

	// Scratch for kernels.
	marks    []int32
	numbers  []float64
	pairs    []pair
	horizons horizons
	abreast  *abreast
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

func (f *frame) fillAbsent() {
	for i := range f.out {
		f.out[i] = partial.Absent()
	}
}

// prepare drops stale markers, which windows do not hold, and finds each step's window.
func (f *frame) prepare() {
	f.dropStale()
	f.findWindows()
}

// dropStale moves the loaded samples in place.
func (f *frame) dropStale() {
	kept := nextAbsent(f.v, f.rising)
	for i := kept + 1; i < len(f.v); i++ {
		if !partial.IsAbsent(f.v[i]) {
			f.t[kept], f.v[kept] = f.t[i], f.v[i]
			kept++
		}
	}
	f.t = f.t[:kept]
	f.v = f.v[:kept]
}

// nextAbsent returns the index of the first absent value from v[i] on, or the length of v.
func nextAbsent(v []float64, i int) int {
	// Absent is a NaN, so a sum that is not NaN clears eight values at once.
	for ; i+8 <= len(v); i += 8 {
		w := (*[8]float64)(v[i:])
		if math.IsNaN((w[0] + w[1] + (w[2] + w[3])) + (w[4] + w[5] + (w[6] + w[7]))) {
			break
		}
	}
	for i < len(v) && !partial.IsAbsent(v[i]) {
		i++
	}
	return i
}

// findEnds sets hi only.
func (f *frame) findEnds() {
	if !f.timing.repeats(f, 0) {
		f.cutEnds()
	}
}

func (f *frame) cutEnds() {
	f.cuts = resize(f.cuts, f.grid.N)
	f.hi = f.cuts
	countUpTo(f.hi, f.t, f.grid.Start, f.grid.Step)
}

func (f *frame) findWindows() {
	if !f.timing.repeats(f, f.reach) {
		f.cutWindows()
	}
}

func (f *frame) cutWindows() {
	g := f.grid
	f.cuts = resize(f.cuts, 2*g.N)
	f.lo = f.cuts[:g.N]
	f.hi = f.cuts[g.N:]
	if g.N > 1 && f.reach%g.Step == 0 && f.reach/g.Step < int64(g.N) { // each window starts where another ends
		cuts := f.cuts[:g.N+int(f.reach/g.Step)]
		countUpTo(cuts, f.t, g.Start-f.reach, g.Step)
		f.hi = cuts[len(cuts)-g.N:]
	} else {
		countUpTo(f.lo, f.t, g.Start-f.reach, g.Step)
		countUpTo(f.hi, f.t, g.Start, g.Step)
	}
}

// countUpTo sets counts[i] to the number of times that are at most start+i*step.
func countUpTo(counts []int32, times []int64, start, step int64) {
	for ; len(counts) > 0 && (len(times) == 0 || start < times[0]); start += step {
		counts[0], counts = 0, counts[1:]
	}
	for last := len(counts) - 1; last >= 0 && start+int64(last)*step >= times[len(times)-1]; last-- {
		counts[last], counts = int32(len(times)), counts[:last]
	}
	if len(counts) > 0 {
		countWithin(counts, times, start, step)
	}
}

// countWithin is countUpTo for steps from the first time on and before the last. Scrapes are
// regular, so it guesses each count from the mean interval, and usually only has to check it.
func countWithin(counts []int32, times []int64, start, step int64) {
	const one = 1 << 32 // guesses are in fixed point
	last := len(times) - 1
	perMilli := float64(last) / float64(times[last]-times[0])
	guess := int64(one * float64(start-times[0]) * perMilli)
	stride := int64(one * min(float64(last), float64(step)*perMilli))
	for i := range counts {
		at := min(int(guess>>32), last-1) // of the newest time that counts
		if times[at] > start || times[at+1] <= start {
			for times[at] > start {
				at--
			}
			for times[at+1] <= start {
				at++
			}
			// The guess moves no further than it must, which keeps most of its phase.
			guess = min(max(guess, int64(at)*one), int64(at+1)*one-1)
		}
		counts[i] = int32(at + 1)
		start, guess = start+step, guess+stride
	}
}

// eachWindow sets each step to the value of its window, or absent if that has too few samples.
func (f *frame) eachWindow(atLeast int32, value func(lo, hi int32) float64) bool {
	for i, hi := range f.hi {
		if lo := f.lo[i]; hi-lo >= atLeast {
			f.out[i] = value(lo, hi)
		} else {
			f.out[i] = partial.Absent()
		}
	}
	return true
}

// spend counts work on so many samples, and reports whether to go on.
func (f *frame) spend(samples int) bool {
	const betweenChecks = 1 << 15
	f.spent += samples
	if f.spent >= betweenChecks && f.ctx != nil && f.err == nil {
		f.spent, f.err = 0, f.ctx.Err()
	}
	return f.err == nil
}

package kernel

import (
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store/block"
)

// countsKernel is a kernel for a frame that has its windows, and whose values are in c, Whole and not Flat. It gives the same bits.
type countsKernel func(f *frame, c *block.Counts)

// evalCounts is evalOpen for a series that the reader can give as counts. Otherwise it returns false.
func (r *Runner) evalCounts() (ok bool, err error) {
	in, f, w := &r.reader, &r.frame, &r.program.window
	if ok, err := in.ReadCounts(); !ok {
		return false, err
	}
	switch c := &in.Counts; {
	case c.Flat():
		f.unchanged()
	case c.Whole():
		w.ofCounts(f, c)
	default:
		f.v = in.V[:len(f.t)]
		f.drops = nil
		c.Pick(f.v, &f.ends)
		w.kernel(f)
	}
	return true, nil
}

func (e extrapolation) ofCounts(f *frame, c *block.Counts) {
	if f.timing.per != e.per {
		e.findFactors(f)
	}
	most := float64(scaleChanges(f.out, c.Numbers, f.lo, f.hi, f.timing.factors))
	// Only the first steps of a young counter can be near zero.
	for i := 0; e.counter && i < len(f.out); i++ {
		first, last := f.lo[i], f.hi[i]-1
		if first >= last {
			continue
		}
		start := c.Value(first)
		if farFromZero(most, start, 1) {
			return
		}
		if change := float64(c.Numbers[last].Since(c.Numbers[first])); !farFromZero(change, start, last-first) {
			f.out[i] = e.ofWindow(f, i, change, start)
		}
	}
}

// scaleChanges sets each step to the change in its window times its factor. It returns a number that no change exceeds.
func scaleChanges(out []float64, numbers []block.Count, los, his []int32, factors []float64) (most int64) {
	los, his, factors = los[:len(out)], his[:len(out)], factors[:len(out)]
	for i := range out {
		first, last := uint(uint32(los[i])), uint(uint32(his[i]-1))
		if last >= uint(len(numbers)) || first >= last {
			out[i] = partial.Absent()
			continue
		}
		change := numbers[last].Since(numbers[first])
		out[i], most = float64(change)*factors[i], most|change
	}
	return most
}

func instantRateOfCounts(f *frame, c *block.Counts) {
	out, numbers := f.out, c.Numbers
	gaps, his := f.lastGaps()[:len(out)], f.hi[:len(out)]
	for i, gap := range gaps {
		x := partial.Absent()
		if last := uint(uint32(his[i] - 1)); gap > 0 && last < uint(len(numbers)) {
			x = float64(numbers[last].Since(numbers[last-1])) / gap
		}
		out[i] = x
	}
}

// unchanged gives 0 to each step whose window has two samples.
func (f *frame) unchanged() {
	los, his := f.lo[:len(f.out)], f.hi[:len(f.out)]
	clear(f.out)
	for i, lo := range los {
		if his[i]-lo < 2 {
			f.out[i] = partial.Absent()
		}
	}
}
